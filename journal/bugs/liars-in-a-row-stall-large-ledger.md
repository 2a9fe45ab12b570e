# Liars that led in a row stalled a large ledger for minutes

**Found by** a soak of `TestSimulationOfAnySize`, at seed 13332 on 2ec11019.

**How it showed.** On 31 seats, whose first nine lied, an input was not executed within a minute. The ninth liar went after 87 s, and the first honest
leader made a block in 0.15 s. That block changed the ledger's size, which gave the lead back to seat 0, and the liars then began again at 40 s and 80 s.
On 84eb758e the seed takes another course and passes, though the timeout still reaches 40 s.

**Cause.** Each change of leader doubles the timeout (`noteNewTerm` in `replica/timer.go`). After five doublings it goes past 5 s, to 10, 20, 40 and 80 s,
in case [a quorum needs a slow seat](needed-slow-seat-churns-leaders.md). Five outlast the two liars of seven seats, but 31 seats may have ten.
A liar that answers nudges is not passed over, so each doubles the time that the next may waste. Ten cost 159 s from a standing start, and up to 80 s each
if the timeout has already grown. No check but that of progress failed.

**A failed attempt.** [A patch on 84eb758e](../paths/outlast-liars-before-doubling.patch) stops f + 1 doublings at 5 s. Ten liars then cost less than 50 s,
but seed 13332 fails with it. A finalization undoes only one doubling, so after the change of size the same liars have a second turn, and go past 5 s.

**Fix.** The timeout doubles three times for each f + 1 changes of leader, whatever the size. That is once a change for up to nine seats, as before, and once in four
for 31. Ten liars cost 2.7 s on links of 1 ms, and 8.8 s on links of 25 ms, in virtual time. The cost grows with the round trip, and passes 15 s at about 100 ms.

**Cost.** A large ledger whose timeout is really too short needs up to four times as long to outgrow it.

**Test.** `TestTheLargestLedgerOutlastsLiarsThatLeadInARow`.
