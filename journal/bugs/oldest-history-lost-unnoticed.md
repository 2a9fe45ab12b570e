# `recover` and `health` did not notice history that was lost everywhere

**How it showed.** With the oldest files of a backup's history deleted, `recover` succeeded, and readers were then told that those blocks were pruned. With `local_history_mib`, it also
missed any gap in the part that it left in storage. `health` said nothing.

**Cause.** `recover` looked for gaps only between the files that it copied, and took the first file that was listed for the beginning. The alert compared validators with each other, so a loss that all shared did not show.

**Fix.** Unless a retention has been chosen, history begins at block 1. `recover` names each range that no source lists as `DAMAGED`, and changes nothing without `--accept-damage`.
`health` warns of validators that want older history and have asked all the others in vain.

**Cost.** A retention that has since been lifted looks like a loss, since nothing that outlives the disks records it. Files that stay in storage are checked by name, and not read.

**Tests.** `TestAFaultyBackupIsNamedAndChangesNothing`, `TestEveryGapInHistoryThatStaysInStorageIsNamed` and `TestHistoryThatNobodyHasIsNamed`.
