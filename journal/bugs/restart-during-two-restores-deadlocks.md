# Two restored ledgers wait for each other if a validator of each restarts

This bug is open.

**Found by** a model that tested the operator's tools.

**How it showed.** Two ledgers each lost five disks and were restored while a third was down. One validator of each was restarted during the wait. When the third
ledger returned, neither confirmed the other's restore. Starting the last two seats of each did not help, nor did restarting all fourteen. Nothing was lost.

**Cause.** A validator's word counts only once it has executed a block after its engine caught up, which shows that it has reached the end of its log. A ledger that waits
executes 66 blocks without a certificate and then stands still. A validator that restarts executes those again, and no later block can come.

**Why it is open.** No fix has been tried. To count the word of every validator that is waiting would let one that is still replaying confirm a restore, which
[can split a deal](replaying-peer-confirms-restore.md). A fix must show in another way that the validator has executed every block that may have been certified.

**Test.** `TestTwoRestoredLedgersConfirmEachOtherAfterARestartDuringTheWait` is expected to fail with the restart, and passes without it.
