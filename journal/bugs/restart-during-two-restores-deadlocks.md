# Two restored ledgers waited for each other if a validator of each restarted

**Found by** a model that tested the operator's tools.

**How it showed.** Two ledgers each lost five disks and were restored while a third was down. One validator of each was restarted during the wait. When the third
ledger returned, neither confirmed the other's restore. Starting the last two seats of each did not help, nor did restarting all fourteen. Nothing was lost.
The restarted validators' `/health` said that they were not ready, and gave no reason.

**Cause.** A validator's word counted only once it had executed a block after its engine caught up. A ledger that waits executes 66 blocks without a certificate and
then stands still. A validator that restarts executes those again. Its engine is held at the last one, so it never catches up, and no later block can come.

**Fix.** With each answer about certificates, a seat says the first height that it has neither executed nor found in its log. A validator that has not caught up counts
as current once it has stood still for five seconds, and five seats, itself among them, name no height past its own next one. Any certificate has an honest signer among
those five, so it has executed every block that was ever certified. One that is [still replaying](replaying-peer-confirms-restore.md) fails that test on its own log.
`/health` now gives a reason whenever a validator is not ready.

**Tests.** `TestTwoRestoredLedgersConfirmEachOtherAfterARestartDuringTheWait`, `TestAValidatorOfAWaitingLedgerIsNotCurrentWhileALaterBlockMayHaveBeenSigned` and
`TestAValidatorThatHasNotCaughtUpSaysSo`. On real processes, both ledgers were confirmed under either engine, and also with two survivors and seven restarts.

**Other designs.** To count a validator that stands at the limit, with no later certificate known to a quorum, would be wrong after a power cut. That can take the
certificates of hundreds of blocks from every seat, and leave the blocks in their logs.

**Cost.** One number in each answer, and five seconds after such a restart.
