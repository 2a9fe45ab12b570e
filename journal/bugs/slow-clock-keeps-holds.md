# A ledger whose clocks were behind took decisions late

**Found by** the simulator, and then on real processes by a model that tried the known issues. Nothing was lost.

**How it showed.** One ledger's clocks were 20 s behind. A second let a third's lease lapse, and the first then applied none of the second's decisions for up to 20 s.

**Cause.** A lapse moves the horizon, which was stamped on every batch, and a batch waits while its stamp is ahead of its receiver's time. See [the design](../leases-and-the-horizon.md).

**Fix.** The receiver cannot tell its own slow clocks from a false stamp, so its rule is unchanged. But the sender can avoid the wait, and from format 4 it does.

- Only a call, a result, a vote, a commit or a rejection can depend on a lapse. A block's batches are stamped with the horizon as of the last of those, so aborts and probes pass. That was [wrong for some aborts](rejection-sees-no-serial-state.md).
- A ledger measures each peer's lag. A header was made after the batches that it acknowledges were sent, and before it arrived, and the lag moves only as far as that proves.
- A tree that would send a peer a batch that must wait for over 2 s is refused as `clocks_differ`. So the root does not decide a commit that a participant cannot take.

On real processes, the longest time from saved to applied fell from 19.6 s to 2.6 s, of which 2 s is the links' delay in that case.

**Cost.** Deals between the two are refused until the slow ledger's time is near the horizon. Most were before too, as `unavailable`, but the few that were in flight used to commit.
The state has one more number for each peer, and one for each batch that is unacknowledged.

**Late votes.** A root forgets a decided tree, so it had to stamp the abort for a vote that came after the deadline: that tree might have been rejected. From format 6 it keeps the serials of the last 1,024 trees
that it refused after they had called another ledger, and spares those aborts the stamp. That costs up to 8 KiB in a checkpoint. `TestALateVoteOfALedgerThatIsBehindLeavesNothingWaiting` fails without it.

**Before the lag is known.** A ledger learns of a lag from the first acknowledgement after it began, so a stamped batch that was sent before that still waited, with all behind it. Format 6 has two more rules.

- The receiver consumes a batch that would wait for over 2 s, if it decides nothing there. It leaves out the stamp, and refuses the tree of every call, result, vote and failure in it. A ledger may always refuse, and nothing then builds on the lapse.
  A faulty ledger gains nothing, since it could fail those trees anyway. The cost is that a tree with a long deadline is refused where it could have outwaited the lag.
- A vote was made after its tree began, so it shows the lag of a ledger that a third has called, before the root decides.

`TestACallThatIsSentBeforeALagIsKnownLeavesNothingWaiting`, `TestNothingBuildsOnABatchThatIsTakenWithoutItsStamp` and `TestAVoteByWayOfAThirdLedgerShowsALag` fail without them.

**What is left.** A stamped batch with a decision still waits: a commit for a ledger whose clocks went back after its vote, or an abort that is sent before the lag is known, if its tree was rejected or it shares a block with stamped work.
The first two rows below show why the receiver can take that commit neither with its stamp nor without. `TestACommitThatIsSentBeforeALagIsKnownLeavesNothingWaiting` is expected to fail.
If two ledgers' clocks were ahead when a lease lapsed between them, their deals are refused until the true time has reached that lease's end.

| other option | why not |
| --- | --- |
| take the batch and its stamp | A faulty ledger can end all of the receiver's trees, again and again |
| take a commit without its stamp, since the receiver has voted | After that vote the tree may read the write that the lapse let through. The lapsed tree could then read what the commit wrote, and no serial order has both |
| move the horizon only when a write passes the lapsed lock | It would make the refusals rarer, but one such write brings them back. It was not built |
| let a lease lapse only once every peer's time has passed it | One missing or faulty ledger keeps every lease alive |
| have the root ask again whether its leases hold, once it has every vote | It needs no horizon, but adds a round trip to every deal that reads on another ledger. It was not built |

**Tests.** `TestALedgerWhoseClocksAreBehindTakesDecisionsAtOnce` and the others in `internal/ledger/behind_test.go`. The simulator passed 30,000 seeds.
An earlier run found a fault in the fix, first at seed 1163: a participant that failed a tree in place of its vote sent no notice, so the abort did not find it.
