# Five suspected ways for one member to stall the others

**Found by** models that read the code and [the journal of unpaid work](../unpaid-work.md). None had been shown on a running network.

**`dict.clear` was a fault.** It is charged by the dict's length, but the library wipes the whole table, which never shrinks. A dict that had once been large cost
512 buckets for each step. A cleared dict now gives up its table, which changes no result and no charge. `TestAClearedDictKeepsNoTable` in `contract/script` shows it.

**Withdrawals were a fault on full disks.** A withdrawal is a small record that is kept for good and is made in its member's own turn, as a call's id is, and neither has a quota.
But calls stop when disks are down to their reserve, and withdrawals of made-up drafts went on. From format 4 those are refused as `overloaded` then, and clients ask again.
A draft that is in the inbox or under way can still be withdrawn. The cost is that any other draft cannot be withdrawn until there is room, though it cannot run until then either.
`TestMadeUpWithdrawalsCannotFillDisksThatAreFull` in `internal/ledger` shows it.

**Mass aborts are bounded.** One batch can free all that a root may hold, and the caps bound that. With the default caps, one block that freed 200,000 holds took 0.2 s
on a busy machine, with short keys or with keys of 400 bytes. One that ended 39,000 trees took 0.16 s. To do it again, a member must first take those holds again in its own turns, which is charged
more than freeing them. So aborts are still not spread over blocks.

**Compiling is out of a member's reach.** A source is compiled for a proposal that five validators have approved, and that uses up its number even if it fails, so a copy is
answered from the store. It is compiled again only at its activation, at a restart, at a change of format, and once for segments that outlive an upgrade.

**Reruns are quadratic, and their own member pays.** Each rerun is a job in that member's lane, and is charged for all that it replays.
`TestAMethodThatWaitsAgainAndAgainDelaysNoOtherMember` in `internal/ledger` frees 300 keys in turn under ten such methods, in one block. The block stays within its bound,
and another member's call commits in it.
