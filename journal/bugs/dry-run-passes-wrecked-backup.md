# A dry run passed a wrecked backup, and damaged or missing history

**Found by** a tester of e06120f6.

**How it showed.** Every checkpoint of the validator's shelf was rubbish, or an old file of history was cut short or gone. `recover --dry-run` exited
with 0. A real recovery passed the loss of the oldest files too, and readers were told that they were pruned.

**Cause.** Another shelf or the validator's own folder made up for the shelf. History was read only as far as the disk would keep it, and was taken
to begin at the lowest file that was listed.

**Fix.** A dry run that is given no source also rebuilds from the validator's own shelf alone, and checks every segment there. The shelf's label says
where its history began, and any recovery that falls short of that has a fault. With `--from` or `--cut`, a dry run is only a preview of that
recovery.

**Test.** `TestADryRunTellsDamageFromAllElse`.

**Cost and limits.** Such a dry run downloads all the history, and rebuilds twice if it has other sources. It does not read the older checkpoint
while the newer is sound. A shelf that only e06120f6 has filled has no label.
