# `recover` keeps the backup's history without naming the folders' other one

**Found by** a tester of [the check for two histories](late-put-back-condemns-backup.md). It is open, and no fix has been tried.

**How it shows.** Machines that were put back confirm calls. If the backup has a later checkpoint than they have, `recover --cut` keeps its history and gives up those calls. It says that blocks are missing, and the cut admits a loss. The folders are kept in `replaced/`.

**Cause.** `Forks` compares only shipped backups with the rebuilt ledger. Comparing folders too would also refuse those that have certified only empty blocks.

**Test.** `tools/faults/later-epoch-hides-second-history.sh` fails whenever such a checkpoint has been shipped.
