# A CometBFT validator that was restarted often never pruned its log

**Found by:** a model that followed up the leads of the list of known bugs.

**How it showed.** With a restart after each 12 MB of blocks and a limit of 24 MiB, `order/` grew to 144 MiB.

**Cause.** The driver counted only the blocks that it had seen since it started, and pruned once those reached the limit.

**Fix.** At a start, the engine tells the driver how much its log holds from a few hundred heights on. Simplex already shortens a long log as it opens it.

**Tests.** `TestCometValidatorsThatRestartOftenStillPrune`.
