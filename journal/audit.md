# An audit that streams

## The problem

The scenario's `check.py` holds a whole run in memory. On the baseline run (180,868 deals) it peaked at 1,529 MB, which
would be 45 GB for the 30-minute run at 3,000 deals a second. It also knows only one region. The audit inside `bench` has
to find the same things in far less.

## Options

| option | verdict |
| --- | --- |
| Check only the sums: money is conserved, and the final state matches | Not built. It misses stale reads, groundless rejections, a passing overdraft and a broken serial order, which are the faults that locks and leases can have |
| Audit live, as answers arrive | Not built. It takes CPU from the run that it measures, and cannot merge several drivers |
| The batch algorithm with compact records | Not built. Memory still grows with the history, and so does every sort |
| Rounds behind a moving horizon, over the recorded history | Chosen |

No commit takes effect before it is sent, so what was saved before the oldest unanswered line can be judged for good.
One horizon is not enough: a commit's times are narrowed by its neighbours in the serial order, whose own reads must have
been replayed first. Hence three, each derived from the last. `internal/scenario/audit/audit.go` has the argument.

What has been judged is folded into one value for each key, under a 64-bit fingerprint of the key. Missing keys in the
final state are found by a count and a sum of fingerprints, so the audit says which ledger lacks a key but not which key.

## Does it catch what `check.py` catches?

1,400 mutants were made from three real runs (`contention`, `hot-row`, `hot-dry`), each with one random change: a result,
a rejection's code, an outcome, a dropped line, a commit or a read moved in time, a read's value, an argument, a first
balance, or a key of the final state. Both checkers judged each one.

| answers between rounds | both found it wrong | both passed it | they disagreed | same kinds of violation |
| --- | --- | --- | --- | --- |
| 4,000 (one round) | 922 | 478 | 0 | 922 |
| 20 | 922 | 478 | 0 | 908 |

The mutants that both passed are changes that leave a legal history, such as a commit moved within its window. With
small rounds, 14 mutants were reported under other kinds. `TestEveryPlantedFaultIsCaught` keeps at least one planted
fault for every kind that `check.py` has, at three sizes of round.

## Cost

On the baseline run, on a machine with a load average near 90: `check.py` 23 s of CPU and 1,529 MB, the audit 12 s and
255 MB. Going from rounds of 20,000 answers to 4,000 changed neither figure, which was a wrong guess: the profile is
flat, over JSON, maps and the collector.

## A ring of empty accounts

The first audit bounded each balance by itself: when a debit was saved, the credits that might have been decided by then had to cover it. Three empty
accounts that each pay the next 10 at the same time pass that test, though no serial order has them. So did the judge of `tools/promises`, and so does `check.py`.
An executor that runs calls in parallel could make just this mistake.

| option | verdict |
| --- | --- |
| Search for a serial order | It is NP-hard, since it contains subset sum, and thousands of commits are in flight at once |
| Look for cycles among the payments | Sound runs are full of them. A cycle is wrong only if nothing outside it pays for its first step |
| Count a credit only once its own commit's debits are covered, with no regard to time | A deposit that came after the ring would excuse it |
| Sweep through time, and give each commit the first place that it could have had | Chosen |

The sweep counts credits as early and debits as late as they can have been, so it raises no false alarm. It replaces the old test, which it includes.
It is not complete: two rings that overlap in time and each rely on the same seed money can still pass, and any check short of the search has some such gap.
It costs two sorts in each round. The judge had a sweep of its own at first, and [now shares this one](one-harness.md).

On a made-up sound history of a million transfers among 2,000 nearly empty accounts, at 3,000 a second, it found no overdraft. In two runs each on four cores of a busy machine, the audit
took 16.6 and 17.0 s of CPU and about 160 MB, where 397c831's took 16.3 and 17.2 s and about 135 MB.

`TestARingOfEmptyAccountsCannotPayEachOther` and the judge's planted ring both fail on the old checks. `TestScarceMoneyThatGoesRoundRaisesNoAlarm` passes five units
round three accounts in 50 random histories, with about a dozen commits in flight.
