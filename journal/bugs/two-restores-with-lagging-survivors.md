# Two restored ledgers waited for each other if a survivor's log was shorter

**Found by** a model that tested the fix for [a restore that could not reach the end of its log](restore-cannot-reach-end-of-log.md), which caused it.

**How it showed.** Two ledgers lost power under load, and five disks each. On each, one survivor's log ended a few blocks before the backup's, with 66 or more
uncertified. It stayed there, so neither ledger had five current seats to confirm the other.

**Cause.** The driver held the engine at what it took for the last final block. An engine that is held learns of no later one.

**Fix.** The driver also goes on to a block that three seats say they have reached, if that is within 96 of its last certificate. One of them is honest, so this
makes the ledger order nothing new.

**Test.** `TestHowFarAValidatorExecutesWithNoCertificate` has cases in which the driver hears of a longer log only once it is held. On real processes, both ledgers came back.

**Cost.** A validator that lags may keep 30 more blocks in memory.
