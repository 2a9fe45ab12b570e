# Leads in the core of a validator

A tester of e06120f6 listed where the mistakes that it had found might recur, and what it had not tried. "Read" means that we judged by reading alone.

| lead | verdict | evidence |
| --- | --- | --- |
| CometBFT empties a damaged log, and the seat stays sound | fixed already: the folder becomes stale | `TestWhichFoldersAreStale` |
| CometBFT votes again at a height that it has pruned | [fixed](bugs/comet-decides-height-twice.md) | that entry's first test |
| Simplex votes again after it has lost its state | no bug. Its pledge and its last finalization outlast pruning, and it answers no starter while it replays an epoch that it had left | read |
| Simplex stays sound with a damaged log | not changed. It keeps every record that it can read, and a lost last record looks like a torn write. That can cost a block only if more than f disks do it | read |
| A seat that has answered the roll stays sound | no bug found. An answer that says "stale" undoes it. A stale seat's engine hears nobody until its own roll is complete, so it can answer no starter before then | read |
| Blocks that are executed early, across a change of size | no bug found. No early share is sent for a block with a decree, one that ends an epoch, or one before the handover is sealed | read; 660 seeds of `TestWholeValidatorsOfAnySize` |
| The least term after `recover` or a cut | no loss is possible, since terms only choose who proposes. A ledger that had lost a seat went on after `recover`, and changed its leader | one run on real processes; a cut was not tried |
| Seat 0 is listed as the leaver of an added seat | harmless. A source that has a seat is asked as a seat, and one that has really left is asked under its last epoch | read |
| Only the newest gap of history is copied | true, and not fixed. It hides nothing: that seat never claims its history to be whole, so a leaver that has the older part stays | read |
| `behind_ms` is 292 years | [fixed](bugs/replaying-seat-lags-by-centuries.md) | that entry's test |
| An emptied leaver that is no founder keeps its keys | fixed already, unless its ledger has had a cut, which may have undone the handovers beside its keys | read |
| The last seat is removed, or an added one raises f | fixed already: after any change of size, a leaver waits for f + 1 heirs | read |
| `export` takes any sound validator, and not the furthest | true, and not changed. Its note says that others may have later blocks | not tried |
| Deals are slow after wiped observers come back | not reproduced. In eight wipes of four observers at 150 deals a second, p50 after their return was 268 to 490 ms. Once it reached 2.5 s while they were down, which we did not explain; the machine was shared | two runs on real processes, on both engines |

The leads about marks that cannot be written, copies without a stamp, and seats that are still copying history were taken up with those bugs. See [sound-only-on-proof](sound-only-on-proof.md)
and [floor-of-history](floor-of-history.md).

## Two ledgers alone that replace all their seats

Once the leavers had exited, nothing listened at any address that either ledger knew. We first thought that keeping a leaver running would let one faulty ledger hinder the others' operators.
[The fix](bugs/cut-off-ledgers-never-meet.md) keeps one only when that ledger knows too few of the seats.
