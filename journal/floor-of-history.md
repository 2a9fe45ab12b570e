# Only a choice makes history pruned

An archive used to call everything before its first file pruned, and readers skip what is pruned. So any loss of the oldest history was silent.

**Each archive now stores a floor, and what it lacks above that is missing.** Readers of missing history get an error, and the validator warns, which fails `health`
once more do than may lie. The floor begins at 1. It rises when the archive reaches its own `archive_mib`, when nobody has older blocks and f + 1 others show
floors that high, or by `validator forget-history`. It is in every copy of a folder, and in a shelf's label.

An archive also notes the **common floor**, which it has seen f + 1 others reach. `recover` gives each validator the highest of its own floor, any source's common floor,
and the floor that f + 1 sources reach. It first took the lowest among the folders. That made a lone survivor's retention everybody's, and a shelf's pruned past a loss.
The label is not signed. The manifest is, but the next may be 64 MiB of log away. So whoever can write to a shelf can pass off the loss of its oldest history as pruning.

| other option | why not |
| --- | --- |
| go by the setting alone | A retention that has been lifted would look like a loss, and a large one would excuse any loss |
| let the floor replace `inheriting` and `stored-from` | Those say whether to wait for a keeper, and what storage should have. The floor says neither, and e06120f6 reads both |
| fail `health` whenever a seat is copying | Every rotation would fail it for hours, though six seats have the history |

An archive of an earlier release gets its first block as its floor, so a loss from before the upgrade stays unseen.
`TestOnlyAChoiceMakesHistoryPrunedWhateverBefallsAnArchive` searches stories of lost disks and files, retentions and cuts. It takes `-seeds` and `-first-seed`.
