# A shipper reads what it writes, and changes only what it has proved its own

Seven known bugs had one shape: where a shipper could not check something, it went on. It passed an end that it had pruned, took a cut
under an old key for damage, and guessed from `/etc/fstab` whether a disk was mounted. The options below were weighed by reading, and none was timed.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Which storage needs a mark? | Every folder, and no bucket. A backup of the ledger counts as one, so an upgrade has no step | To spare a folder that is a mount point: a container's volume is one even if the host's disk is absent. To mark in `validator init`: that is often run before the mount |
| Where is the second key? | Beside the mark, one for each `backup_key` | Beside `backup_key`: that folder may be read-only. One key for good: its thief would read all that follows a change of key. Derived from the node key: that may be in an HSM |
| Does `recover` use it? | No | A dry run would pass though the operator's own key opened nothing |
| What if a shelf is proved to be another history's? | Ship nothing, and warn, as before | A new shelf would hide a put-back that an operator must see |
| What if nothing can be proved? | Begin `NAME.2`, which costs a second upload | To wait would leave the ledger with no backup |
| Old versions in a bucket? | Fail `health` | To delete them would undo what versions are for |
| How are exposed copies found? | By labels, and the first object of each kind | A full list of versions grows by up to ten objects a second |

To hold back `local_history_mib` until the shelf is proved would deadlock a validator with a new disk. It copies history from the end,
straight into storage, and so would never come to the block that its shipper awaits. That counts as doubt.

Three limits remain. A machine that is rebuilt without its old keys forgets that they were retired. Only the ledger's own folder in the storage is searched.
Credentials that cannot read no longer do for a shipper with a public key.
