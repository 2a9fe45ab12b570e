# Who leads, and how the lead changes hands

## The problem

At 397c831 seat 0 takes the lead back wherever it is. On four sites that put two ledgers' leaders in Virginia, and more than doubled p50.
A failed leader was followed by the next seat, wherever that was. Every change of leader skipped the slots under way, and no command could order one.

Safety never depends on who proposes, so everything here can cost time but no answer. Terms, wishes and "seat *t* mod *n* leads term *t*" stay.
Only the choice of the term to wish for changes, and only in format 5.

## The design

**Surveys.** Each seat tells the others its round trips to every seat, its mean distance to the other ledgers, and whether it is willing to lead (it has
kept up for a second, and its operator has not set it aside). It does so when that changes by much, on a new link, and when asked. Each figure is the least of a minute or two. An idle ledger stays silent.

**Better placed.** A seat's cost is the mean of the round trips that the nearest quorum of live seats report *to* it, plus its distance to the other ledgers.
Seat S is better placed than L if both of these hold.

1. It is worthwhile: S costs less by an eighth, and by 8 ms. So nothing moves within one data centre.
2. It is witnessed: f + 1 seats other than S measure S clearly nearer than L (by a quarter and 8 ms). A seat that is down counts as a witness, since it
   uses up one of the f faults. Or f + 1 seats show, by the triangle inequality, that S is clearly nearer to the other ledgers than L says that it is.

The cost alone would not do. With exactly five seats in Europe, one liar there can make every other seat's quorum seem to need Virginia.
The distance to another ledger is to its nearest quorum, not to its leader: shares come from that quorum, and two leaders cannot chase each other.

**A planned change.** The leader picks an heir, and asks it for a fresh survey while it goes on proposing. On the answer it stops, and tells everyone the
heir's term and its own last slot. A follower wishes for that term once it has left that slot, so the wish rides with its vote to finalize, and the term begins as
the last block becomes final. No slot is skipped, and no anticipated block is abandoned. From the moment that it hears of the heir, the engine names the heir to
the block path, so readings, requests, other ledgers and clients turn to it two delays before its term begins. A follower that would pass over the heir
wishes for its own choice instead. Only the leader can start this, so the two rounds of welcomes are not needed.

The leader does so when it is told to (by its operator, a clean stop, or its own monitor), when a seat is better placed, or when a seat that is about as good
is seat 0 or shares its host with fewer leaders. Hosts come from the validator sets, and other ledgers' leaders from f + 1 of their seats. A ledger makes room only for
leaders in seat 0 and for ledgers with earlier names, so this ends. If a leader stays although [a quorum](bugs/liars-show-followers-another-map.md) has found a seat better placed for 3 s, followers complain.

**A failure.** A validator wishes for the next seat in turn that is up and willing, is not barred, and than which no such seat is better placed. When it joins others' wishes it goes
at least that far, and it keeps its wish if liars stop the lead at a seat on the way. After f + 2 terms without a block it uses the old rule, so the old argument for progress holds.

**Sitting out.** Whoever loses the lead, for any reason, sits out for 2 s, doubled each time up to an hour; a forger for good. The lead is never moved for
gain to a seat that sits out, so any flapping dies away. The f seats that have longest to sit are also barred from succeeding. Ten minutes in the lead or an hour out of it undo one doubling.

## What liars can still do

- A liar that is truly well placed gets its turn when a leader fails, as today. One in seat 0 gets the lead back after each wait, unless f + 1 seats measure the leader clearly nearer.
- To take the lead from an honest leader, a liar needs two honest seats that measure it clearly nearer, or one that proves it nearer to the other ledgers.
- Two liars in Europe can keep the lead at, or move it to, an honest seat in Virginia. They can slow the ledger as much by keeping silent.
- A lying leader can name an accomplice that is well placed and not barred. Both then sit out.

## Options

| option | why not |
| --- | --- |
| An order of succession in the ledger's state | All would agree on it, but it needs signed reports in blocks, which a leader can leave out, and it is of no use while no block can be made |
| A nominee beside each wish | Agreeing on the nominee is consensus again. Liars can split any vote that honest seats do not all agree on |
| Welcomes for any seat | Two more rounds, and the old leader does not know when to stop, so the slots under way are skipped |
| The round trip that completes a quorum, as the cost | Without London it is 95 ms from both Frankfurt and Virginia |

## What a second reading found

| finding | what was done |
| --- | --- |
| With several open slots, the last slot is the last one proposed | It is. Replays after a lost site were not counted |
| An operator's order should not double the sitting out | It does, since the cause is only the leader's word. Ten minutes in the lead undo it, so weekly maintenance bars nobody |
| An idle ledger must leave Virginia before its first deal; leaders must spread over three hosts; an epoch may end while an heir is named | Each has a test |
| Load must not move the lead | We thought that the links' least round trip saw to that. It did not: see below |

## What it gains

| | before | after |
| --- | --- | --- |
| virtual time, four sites: p50 until applied | 789 ms | 308 ms |
| virtual time, 80 ms apart, all six leaders step down at once: what that adds to p99 over 4 s, three seeds | 45 to 86 ms, by complaints in format 4 | nothing; 49 to 104 ms over 2 s |
| the same: the pause between two leaders' blocks | not measured | 121 ms, which is three delays |
| virtual time, London falls silent: the worst second's p99 | not measured | 2.46 s; 1.54 s with a shorter timeout for a silent leader, and fetches from live seats |
| the same on a shared machine at 8,000 or 9,000 a second, single runs | not measured | 3.3 s, and once 2,783 deals refused; 2.2 s with those two changes |

One run at 10,000 a second, on that machine at a load average of over 300, was overloaded before the outage and refused 9% of its deals.

## What went wrong

| seen | cause | change |
| --- | --- | --- |
| A newcomer gave the lead to a seat that the others barred | It had no record of its own | Surveys say who sits out |
| Two liars in seats 0 and 1 kept a call out for 30 s | The second handed the lead back before it was deposed | When seat 0 fails within a minute of its return, the turns go on from where they were |
| The lead stayed at an heir that all had refused | The old leader's last block withdrew their wishes | Only a leader's own block confirms it |
| The heir's second and third blocks each took a round trip | It treated its first slots as split | After a planned change it opens slots at once |
| London led 0.5 s after it came back, and p99 rose to 1.9 s | Its old survey said that it was willing | A seat that was away waits 2 s |
| The lead went back to Virginia just after London returned | Probably three seats were late, which left no map, and every seat counted as good. A test shows that this did move it | Absent seats' surveys stand in, and no map means no move |
| It did so again under overload, and on separate machines it moved within Europe during a backlog, for 2 s of p99 each time | Probably pings waited in the leader's queues for longer than the 5 s that a link remembers, and seats measured the other ledgers at different times. Tests show that either moved it | Floors of a minute; a seat that is down is no witness about other ledgers; no optional move for 30 s after any upset. This has not been run on real machines |

Followers could wish as they vote for the last block, which would save one more delay. We did not build it: a seat that the quorum needs could then
enter the new term before that large block reached it. After a lost site, Virginia still asks London for the last blocks and asks again only in
the new term, which costs about 160 ms.

## Sitting out and handing over, at 314880b

The lead goes only to a seat that is up, has kept up for a second, and has not stepped down, and than which no
such seat is better placed. When a leader fails, it goes to the next of those in turn. After four terms without a block, every seat that is up has its turn.

A seat that loses the lead sits out for 2 s, and twice as long each time after that, up to about an hour. Ten minutes in the lead, or an hour out
of it, undo one doubling. One that has proposed a forgery sits out for good. When a leader fails, only the two seats that have longest to sit are passed over.

| a leader hands over | after |
| --- | --- |
| when it is stopped, is told to step down, or finds that it serves badly | no wait |
| to a better placed seat | 0.3 s. After 3 s its followers ask for another leader |
| to seat 0, if that is about as well placed | that seat has sat out, and 5 s more between distant validators |
| to a seat that is about as well placed, and whose host leads fewer ledgers, unless it has seat 0 or its quorum is in one data centre | 5 s |

Between distant validators, the last two also wait until no seat has fallen behind or come back for 30 s.
The last waits as long after a leader has failed.

## The rules in detail, as of 0.7.0

### The timeout

The timeout is 120 ms, plus three gaps between blocks, three times the work of a block, six round trips and six syncs. So it stretches by
itself on busy machines, slow disks and long links. It is not learnt from how long votes take, because the leader gathers the votes and
could draw that out. It doubles with each change of leader, and each final block undoes one doubling. A larger ledger doubles it only three
times for each f + 1 changes, so ten liars in a row among 31 seats cost about 20 timeouts.

At half of the timeout, a validator **nudges** the others. They send it their votes and certificates directly, which repairs lost messages
and bypasses a leader that keeps certificates to itself. A busy, distant ledger acts sooner if the leader and every seat at its site fall
silent together.

### Steady seats

A seat **lapses** when it is absent, or when its vote is 100 ms later than its distance and the gap explain. It is **steady** again once it has been
on time for 2 s, and for twice as long after each relapse, up to 32 s. Until then its votes count, but it is given the lead only if no steady
seat is as well placed, and the round trip on which all waits rest leaves it out. So a site that comes and goes is treated as one that stays
away, and a seat on a lossy link does not get the lead back.

### Where the leader is

Each validator tells the others its round trips to every seat and to the other ledgers. A seat's cost is its mean round trip to the nearest
quorum, plus its distance to the other ledgers. One seat is **better placed** than another if it costs less by an eighth and by 8 ms, and
three other seats find it clearly nearer. A liar can make its pings slower but not quicker, so it cannot gain the lead by what it says.

The lead goes to a best placed seat that is up and keeping up. A seat that loses the lead sits out for 2 s, and for twice as long each time
after that. One that has proposed a forgery sits out for good. A seat that is [abstaining](../docs/design/ordering.md#restarts) is not chosen. A leader that cannot
reach the seats which carry another ledger's batches resigns in any format, and from format 7 it is passed over for as long as that lasts.

The validators of a new ledger answer calls at once, but say that they are ready only when the first leader is well placed, or after 4 s.

### A planned change

A leader hands over when it is stopped or told to step down, when it limps, or when another seat is better placed. Among seats that are
about equal, it gives way to seat 0, or to one whose host leads fewer ledgers.

It first makes sure that its heir answers. It then stops proposing, and tells everyone the heir's term and its own last slot. No slot is
skipped, so the ledger pauses for only one block. Meanwhile the validators pass waiting requests to the heir, and name it to other ledgers
and to clients.
