# A folder is sound only on proof

The mark used to guess where evidence was missing: a log with no stamp was sound, another consortium's mark was unused, and a failed write was ignored.
Each guess let a ledger begin a second history. The rule is now that **a folder votes and answers only if its stamp matches a mark that this start has written.**
Any other folder is stale. It becomes sound in one of three ways.

| way | for | rests on |
| --- | --- | --- |
| a new block, once a quorum less one of sound seats have answered | any stale folder | those seats' marks |
| every other seat has shown its checkpoint, and none is beyond the folder's blocks | a folder that an earlier release left unstamped | at least one seat not being a copy |
| `validator mark-latest` | a folder whose mark is lost, or that is unstamped | its operator's word |

**What cannot be done.** All seven machines, rebuilt from images older than their first stamp and with no marks, have byte for byte what a first upgrade has.
No rule inside the ledger can start the one and refuse the other.

The same holds for a quorum's machines that are put back together with their marks, while the other seats are down: they look like a quorum that has been restarted,
which must go on. Only a witness outside could tell. In both cases [the backup and the peers are asked](bugs/machines-put-back-with-marks.md).

| other option | why not |
| --- | --- |
| demand `mark-latest` for every unstamped folder | It would close that case, by making every upgrade of a whole ledger at once stand still until five operators act. The documented steps would stop working |
| let the roll call heal lost marks too | Images are meant to leave the mark out, so seven old images would pass |
| keep the mark in another folder by itself when the keys' cannot be written | An unused mark on the read-only mount would found the ledger again once that other folder was lost |
| only warn when the mark cannot be written | Every later copy of the folder would pass |

A healed folder takes a random count. Counting on from a lost mark would one day match an old copy's stamp.
`TestOnlyTheLatestFolderPassesWhateverBefallsAKey` searches stories of starts, kills, copies, lost marks and a second consortium. It takes `-seeds` and `-first-seed`.
