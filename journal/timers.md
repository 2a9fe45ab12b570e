# Timers

## The problem

A matured repo stayed open until an outside program called, and "collect, or else default" could not be written, since a failed call aborts its whole tree.

## The rule

**A timer is a record under an ordinary exclusive lock, and a firing is an ordinary tree that deletes it.** The key is `#timer/CONTRACT/NAME`. So `schedule` and `unschedule` commit,
roll back, park and settle as any write does. A firing takes that lock before its method runs, queueing by age, and ends if the record is no longer its own. `unschedule` rejects its
tree as `not_found` if there is no such timer, so it and the firing never both commit, even in a contract that checks nothing. `scheduled(name)` asks first.

- **Authority.** The tree has one signer, `@LEDGER:CONTRACT`, which is no valid name of a member. Other ledgers accept that only from that root. The method is one of the contract's own, and its rules are not asked,
  so a method with no rule is for timers alone. Calls from it are judged as any call of that contract is. No member's signature is carried over, and removing a member changes no timer.
- **Parties** are the signers of the tree that set it (or that tree's parties, if it was a firing), and any that the contract adds. They list the timer, and see its outcomes, traces and events. They are never among the signers.
- **Refused**: it is tried again under the same id and age, after 0.25 s, doubling to 30 s, for ever. **Rejected**: the record stays, and `on_reject` is fired in the same way under a second id, with the same arguments and the fault's code.
  With no `on_reject`, or if that is rejected too, the timer ends with that certified outcome.
- **Upgrades.** Methods and arguments are checked when the timer is set. If the version that is active at its time cannot take them, the firing is refused, and not rejected. So an upgrade defaults no loan. So too while a ledger that it calls is in format 4.
- **Time.** Timers follow a clock that never passes the ledger's time, and covers new ground at most 10 times as fast as active time (an idle ledger needs 4). It is set to the time only while the ledger has no timer.
  The ledger asks for blocks from 3 s before a timer is due, which the heartbeat of 2 s cannot miss, and while that clock lags.
- **Floods.** A ledger starts 3,000 firings in a second of active time, in turns among contracts. A contract has at most 2,000 undecided, starts none while its lane has work queued, and has its own lane and quotas, as a member has.
  It may have 1,000,000 timers, and 250,000 of them from one submitter's calls. A large one counts as several. Each refusal delays its next firing by 2 ms. A timer that a timer has set waits at least a second, and a contract has a ration of those: 250,000 at once, and then 100 a second.
  So a fork bomb settles at 100 trees a second, while timers that members' calls have paid for are not rationed.

The store also has a queue by time for each contract (`#due/`), and for a timer that has failed, its progress (`#tried/`). Only the ledger writes those, in order. An entry stays in the queue while its tree runs,
and only a cursor passes it, so no way of ending a tree can drop a timer. A checkpoint holds a few numbers for each contract. An ordinary deal pays one comparison of a byte for each write.

## Cuts

A timer's id is a hash of its key and of the root, submitter and id of the tree that set it. It is therefore the same if that tree is lost and runs again, and so along a chain of timers.
Levelling keeps as committed every id that a peer applied. A timer either of whose two ids has committed is removed without firing, and its parties get a `split` event. A firing that no other ledger took part in is lost whole, and runs again.
If the cut goes back past the peers' records, a timer that was due in the unlisted period is held, and listed as `unreconciled`, until its contract sets it again or removes it.
A lost `unschedule` was at first a lost write like any other. That [defaulted repaid loans](bugs/cut-revives-timer.md), so a cut now holds every timer until a proposal releases it.

## What liars can still do

f validators can move neither clock. A lying leader can delay a firing until it is replaced. A wholly faulty ledger can speak for its own contracts' timers, as it can for their calls. By using one id twice, it can make a timer
that its own tree sets a second time count as fired.

## Options

| option | why not |
| --- | --- |
| fire with the signers of the tree that set it | a signature would be good for ever, for arguments that nobody saw, and past a change of key |
| list the parties as further signers, which would show them everything for free | a receipt would say that they had signed |
| keep a timer among its tree's events, as a log's entry is | `unschedule` needs a lock against the firing anyway |
| fire only when the record is not locked | a borrower could put off a default for ever with calls that fail |
| let the clock jump when no timer is due by the new time | a leap to just before midnight would default every loan |
| run `on_reject` inside the rejected tree | trees have no partial rollback |
| a firing whose method no longer fits is rejected | one careless upgrade would call every `on_reject` |
| a rule such as `called_by` on the timer's method | a forgotten rule would show only at maturity |
| a type for dates in Starlark | it would need a JSON form, a weight, and a place among the kinds of arguments. An int has them all |

## What a second reading changed

| finding | change |
| --- | --- |
| Interest that is counted from the tree's time would follow a leap | a firing reads its due time |
| Nobody would notice lag, or timers that are refused for ever | three metrics, and two warnings that hold up no start or rotation |
| One member could use up a contract's timers, or its bytes | weights, and a limit for each submitter, which a chain inherits. That also bounds one member's burst to 83 s of its contract's queue |
| The signer `loans:repo`, joined to a key with a colon, would name keys of the member `loans` | it begins with `@` |
| A client of 397c831 refuses an outcome with a new field, and any contract can name it as a party | history has firings' outcomes only for a client that asks |

Writing the test of cuts showed one more. After a cut the timers' clock lags, so `unschedule` could have committed before the ledger looked at a timer that had fired in the lost blocks. Every use of the lock now looks up the ids, on a ledger that has had a cut.

## What was measured

`DELAY=20 tools/midnight.sh` ran once, on a shared 32-core machine, with two ledgers of seven. 100,000 timers ended within 33.8 s, which is the rate's limit. Beside them, 200 deals a second took 298 ms at the median and 343 ms at p99.
On an idle ledger, three timers started 23 to 26 ms after their times. With every clock a year ahead, the timers' clock gained 54 s in 6 s, and a timer for the next day stayed put.

With `MIX`, the script ran three times on a quiet 32-core machine, with six ledgers of seven and no delay. The timers were rooted on `title` and called `cash`. In each run every timer counted once,
and the audit found only the timers' own keys to add.

| standard mix, deals a second | the timers ended within | p50 | p99 |
| --- | --- | --- | --- |
| 3,000 | 35 s | 0.19 s | 0.34 s |
| 10,000 | 34 s | 0.41 s | 0.94 s |
| 10,000 | 35 s | 0.41 s | none, since 11% of the deals did not commit |

So **at 10,000 a second, one run of two missed the aim of a p99 under 1 s.** There was no run without timers, so it is not known whether that machine carries the rate alone.

The simulator of cuts has a world with timers, removals, `on_reject` and a leap. Six bugs were planted by hand. It caught four within 30 seeds: firing a lost id again, an unpaced clock, a cursor that a cut leaves ahead, and a firing that ignores
its timer's removal. Only the ledger's own tests caught the other two: removing a timer whose firing was lost, and a retry that loses its age. The simulator of whole validators has no timers, so liars meet them only in `tools/faults/timers.sh`.

## What is left

- After two days of outage, timers are late for five hours unless [operators vouch for the time](bugs/timers-late-after-an-outage.md).
- A party's listing looks at every timer under its prefix, as a listing of keys does.
- The limits are constants, and no proposal changes them.
