# An accepted loss of history fails every later dry run

**Found by** a model that tested `forget-history` on real processes.

**How it shows.** The oldest file is gone from every archive and from the storage, and all operators accept that. `health` still warns, and `recover --dry-run` says `DAMAGED`.

**Cause.** The shipper never raised the height at which its label says that history begins. A running validator's `backup` also asked for all history from block 1.

**Fix.** `forget-history` notes its height apart from the floor, since a limit must excuse no hole in a backup. The label then begins above the last gap below that height,
and `recover` and the archive's storage pass over what is older. A copy of the disk is whole from the floor on.

**Cost.** One more number in a label. A later loss below that height is not reported.

**Test.** `TestALossThatItsOperatorHasAcceptedIsNoLongerReported`, `TestADryRunPassesOnceALossOfHistoryIsAccepted`, `TestACopyOfTheDiskIsWholeWithoutForgottenHistory`,
and `tools/faults/forgotten-history-fails-every-dry-run.sh`.
