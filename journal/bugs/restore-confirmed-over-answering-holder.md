# A restore was confirmed although a peer showed it a lost block

**Found by** a model that tested the fix for [a restore that could not reach the end of its log](restore-cannot-reach-end-of-log.md), which caused it.

**How it showed.** A ledger lost five disks. One validator of a peer was cut off from its own ledger, held a batch from a lost block, and answered with that block's
certificate. The restored validators were confirmed by the other six, certified used heights again, and stopped as rolled back only later.

**Cause.** The wait now began among the backup's own blocks, so it could end before any new block had been executed. Only a new block can refute a certificate that is
above the end of the log. Until then its holder counted as silent, and five other seats were enough.

**Fix.** A restored validator checks a certificate that is above its last executed block, and keeps the highest. It is not confirmed while it keeps one, and compares it
with each block that it executes. A liar cannot make such a certificate. If it is a handover, the peers get a moment more to show one of the next epoch.

**Test.** `TestOneSeatsCertificateOfALostBlockOutweighsAQuorum`. Earlier tests restored a ledger with no block to replay. On real processes, the restored validators
waited, and then stopped as rolled back.

**Cost.** While a restore waits, a signature check for each higher certificate that is shown.
