# Verdicts on the leads about backups, recoveries and upgrades

The testers of e06120f6 named places where each bug might recur, and leads that they had no time for. These are the ones about a loss or a wrong answer.
"Read" means that the verdict rests on the code alone. A name is a file in [bugs](bugs), which has the test.

## Backups

| lead | verdict |
| --- | --- |
| A bucket is made again, or expires objects | Fixed: `emptied-storage-called-current`, `emptied-storage-hides-lost-history` |
| The log is deleted though no history covers it | Read. History is shipped before each checkpoint, so only what the disk lacks too can be missing, and that is reported |
| A shipper with `archive_mib` takes a snapshot | Read. The hole stays in its backup, and is reported until `forget-history` |
| `recover` calls lost history pruned, or needs no `--accept-damage` for it | Fixed by the [floor](floor-of-history.md). A shelf of e06120f6 has no label, so its loss shows only in `health` afterwards |
| A dry run skips history above the checkpoint, and takes one shipper's word | Fixed: `dry-run-passes-wrecked-backup`, `one-operator-forges-recovered-state` |
| The older checkpoint is never tried | Read. It is tried when the newer fails. A dry run does not read it otherwise |
| A key is added to a plain backup, or a stolen one is replaced | Fixed: `key-leaves-backup-plain`. **Open** for a leaver's folder, which its operator must delete. Others may read it with the old key, and nothing tells a shipper who does |
| `--from` without `--key` hides the validator's own storage | Read. Storages are told apart by location and key |
| A shipper that is not entitled says that its backup has all its blocks | Read. `Finish` fails without a checkpoint |
| A newcomer's backup counts as whole while it copies history | **Open.** It restores the state, and a dry run names the first block of its history. After a recovery the rest is called missing, never pruned |
| The last sound checkpoint is deleted, and no newer one was read | Fixed: `shipper-never-reads-back`. **Open** with only a public key, or if storage spoils two checkpoints between two rounds |
| One minute for an object, links that are not followed, refused deletes | Fixed: `long-list-ends-shipping`, `undeletable-bucket-ends-backup` |
| One file under another key hides all of another validator's history | Fixed. It is passed over only if its last file has another key too |
| A later ledger is founded anew, or rival cuts share a storage | Fixed: `refounded-ledger-ships-no-history` |

## Recoveries

| lead | verdict |
| --- | --- |
| Laggards and the TypeScript SDK compare only the numbers of cuts | Fixed: `rival-cut-opens-unaccepted` |
| The backup has a peer as expelled, and a lost block let it back | Fixed if any other peer deals with it: `TestARootStaysClosedForALedgerThatItsCutHasForgotten`. Otherwise the ledger opens without it, and names the split when it is let back: `TestADealWithAPeerThatOnlyLostBlocksLetBackRunsOnce` |
| A state that opens and fails when read is called intact | Read. Each is hashed through, and only one that agrees is intact |
| `state/` and `archive/` are lost together | Covered by `TestWhicheverPartsAreLostABlockIsKeptOrItsLossAdmitted` |
| A damaged state hides the blocks in another validator's folder | Fixed: `survivors-parts-thrown-away` |
| A rotation keeps a validator's name, and so its shelf | Fixed: `new-backup-key-restores-nothing` |
| A recovery from the file of a validator with `local_history_mib` says `pruned` | Read. The file has the floor, so that history is missing |
| Lists and mounts that hang | Fixed: `long-list-ends-shipping` |
| A whole cut ends at a handover with no certificate | Fixed: `cut-drops-block-of-handover`. The cut still admits a loss |
| A cut drops `archive/inheriting` | Read. The floor decides what is pruned |
| `--key` and `--credentials` do not reach the right storage | Fixed: `new-bucket-keys-never-read` |
| A second cut cannot keep the block that a whole one lacked | Read. It can, from empty folders. After a cut with a loss it must not: `second-cut-revives-split-deal` |

## Upgrades and governance

| lead | verdict |
| --- | --- |
| Outdated proposals of other kinds, and other revocations that change nothing | Fixed in format 6: `outdated-proposal-gives-access-back` |
| Folders that 397c831 has rebuilt after going back | Fixed: `unstamped-folders` |
| A keeper on 397c831 lends only what is on its disk | Fixed: `going-back-hides-stored-history`. Nothing moves in format 4 |
| Read-only keys lose the epoch or the farewell; keys are copied in at each start | Fixed: `read-only-keys`, `keys-without-mark-stop-ledger` |
| Another ledger's validator is listed as a ready observer | Fixed: `export-stays-with-failed-observer` |
| A new ledger registers an expelled later one | Fixed: `new-ledger-trusts-expelled-founder` |
| A joining plan names a removed member | No bug. Each ledger's founders choose its members |
| `review` names the wrong seats with no connection | Fixed: `review-names-wrong-leaver`. It names the epoch that it shows |
| `expel @all` fails if one ledger never registered the peer | Read. It now voids earlier proposals there |
| A change of role admits a removed member | Fixed: `new-role-admits-removed-member` |
| An old public file brings back a retired key | Read. It takes a new proposal, whose approvers are shown the key. That is also how a barred key is let back |
| A newcomer is seated under an observer's name, with another key | Read. Access goes by keys, so only its site can be wrong |
| A rotation of 397c831 has no epoch | Read. Any enactment outdates it, and format 6 refuses it. **Open** in format 5, if it is drafted while a removal waits |
