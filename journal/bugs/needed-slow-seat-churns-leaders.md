# Honest leaders were deposed without end when a quorum needed a slow or distant seat

**Found by:** a model that tested ordering, the block path and storage.

**How it showed.** With one near seat down and two 100 ms away, the leader changed about once a second (`needed-far-seat-churns-leaders`). With two
down and one disk that synced in 3 s, nothing committed (`needed-slow-disk-churns-leaders`).

**Cause.** A timeout counted only the validator's own disk and the third-longest round trip, and it stopped at 5 s. The block path's
patience had the same blind spot, so it also blamed the leader when the ledger's time was stale.

**Fix.** Each seat says how long its syncs take. A validator allows for the fourth quickest of the seats that answer it, by round trip and
sync together (`replica/lag.go`), and passes that on to the block path. If leaders time out even at 5 s, the timeout goes on doubling.

**Tests.** `TestAQuorumThatNeedsOneSlowOrFarSeatKeepsItsLeader`, `TestLiarsCannotStopTheLedgerByHidingThatASlowSeatIsNeeded` and
`TestAnyFiveValidatorsMakeProgress`. `TestTwoLiarsCannotLengthenTheTimeoutByWhatTheySayOfTheirDisks` guards the new report.

**A failed attempt.** We first kept a doubling for as long as blocks took long enough to need it. That ended the timeouts, but
`TestLeaderCannotWinPatienceByDrawingOutVotes` failed: a leader that starves one seat looks just like a slow seat, and could keep its patience for good.

**What remains.** Two liars that answer and do not vote hide that a slow seat is needed. Leaders then still change, and blocks are
slow, but they are made.
