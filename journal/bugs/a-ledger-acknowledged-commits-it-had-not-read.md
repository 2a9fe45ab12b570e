# A ledger acknowledged commits that it had not read

**Found by** a tester of 356aa418.

**How it showed.** One member rehearsed 900 payrolls, each of which asked a port 64 times. Another member's sale moved its title and not its cash, while it was
"applied on every ledger" and `health` passed.

**Cause.** A batch was decoded under one allowance of memory. A sender charged 64 bytes for each hop, to stay within that, but nothing for an ask. A batch that could
not be decoded was taken for an empty one and acknowledged, so that a faulty ledger could not stop its own stream. That protected nobody, since it can always fall silent.

**Fix.** In format 8 a ledger acknowledges only what it has read: see `stream/sift.go` and `unread.go`. A sender charges for asks, which protects readers in format 7.
Format 7 must replay, so its validators keep a batch that it would drop out of their blocks, and `health` tells the ledger to switch.

| option | why not |
| --- | --- |
| only charge for asks | the next field that is forgotten loses commits again, and a sender on 356aa418 still overflows its peers |
| stop the stream at any unreadable message | a certified batch cannot be taken back, so one member's dry runs would cut two ledgers off for good |
| the sender runs the reader's check on each message | it would decode every message twice, to fail a tree early that now fails at its deadline. The simulators and a seeded search run that check instead |
| let format 7 drop batches until its switch | a stream that waits for a proposal is better than a split that nothing shows |

**The same mistake elsewhere.** A step of levelling that could not be decoded was passed over, and those carry commits: it now stops the stream. A commit that found no
tree was acknowledged as applied: it is now named as dropped. A payload that cannot be decoded runs as an empty block and acknowledges nothing. A trace is judged with its
message. A snapshot's part that is too large is a bug of its own.

**Cost.** One more lookup for each commit, of a slot that has just been read. A dense batch is copied once more. A validator of a ledger in format 7 walks each batch once
more. The standard mix was not timed. A member can stop deals between two ledgers that are both in format 7, until the reader switches.

**Tests.** `TestDenseVotesCostNoCommitOnceEitherLedgerHasSwitched` and the others in `unread_test.go`, `TestWhateverASoundLedgerWritesItsPeerReads`, the simulator's promise
`Read`, and `tools/faults/old-senders-dry-runs-drop-commits.sh`, whose sender runs 356aa418.
