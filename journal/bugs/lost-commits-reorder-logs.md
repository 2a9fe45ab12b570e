# Commits that a root had lost, or that operators settled, were numbered in any order

Found by a tester of the fixes to 356aa418. The case of settlements was a known issue.

**How it showed.** Two deals of one root appended on two ledgers. One ledger applied both, and the root was then cut back to before them. The
other committed both on the root's certificates, in the opposite order. The root's new appends could also pass a tree that was still in doubt.

**Cause.** One root's appends share a turn because its stream brings its commits in order. A lost commit and a settlement come one by one.

**Fix.** A log's entries are numbered in the order of their root's decisions, however each decision arrives (`CommitsHavePlaces`). The proof of
a commit that appends has its place among the root's commits. A commit that does not come by the stream waits until no tree on its logs can have
an earlier place. A root that has been cut takes its turns as another root.

**Options.**

| | why not |
| --- | --- |
| Take the place from the certificate, as the tester proposed | A voucher places a commit only in one participant's stream, and two deals may be shown by different participants. A statement has no place |
| Put the place in a new field | Seven routes carry a commit, and all of them carry its proof already, under the root's certificate |
| Add it to the end of the proof | Earlier releases would read such a proof as malformed, so validators of one ledger could differ. An extra name reads the same to all |
| Give every proof a place | The root could then decide no deal ahead of its turn, side by side with others |
| Apply the commit at once, and number its entries later | Readers and mirrors would see half of a deal |
| Refuse a settlement that is out of order | The ledger learns each place only from a settlement, so neither of two could be first |

**Cost.** About 16 bytes in the proof of a deal that appends on another ledger than its root, and the root decides such deals one at a time. We
have not timed that. One tree that stays in doubt keeps the others on its log, with their holds, and the root's new appends to it.

**What is left.** A proof has a place only if the root and the holder were both in format 8 when the tree voted. If a holder's own cut loses
several settlements that it has reported to the root, the root gives them back in the order of their serials.
`TestSettlementsThatACutHasLostComeBackInTheirOrder` shows that, and is expected to fail.

**Tests.** `TestLostCommitsAreNumberedAsTheyWereDecided`, `TestNoEntryPassesATreeThatACutHasLeftInDoubt`,
`TestSettledCommitsAreNumberedAsTheyWereDecided`, and the fault script of this name. `TestLogsKeepOneOrderThroughCuts` compares the logs in the
search of cuts, but 24 seeds of it did not find this fault.
