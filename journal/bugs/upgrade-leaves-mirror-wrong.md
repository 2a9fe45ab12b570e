# An upgrade under load left a mirror wrong for good

**Found by** a tester of 356aa418.

**How it showed.** After a new version changed who may read what, the mirror lacked readable records, kept hidden ones, and had a balance of 100 where
the ledger had 107.

**Cause.** It listed the ledger again, and then wrote over that listing with held parts which the old rules had judged. A balance whose statement had
become hidden also went back to the figure of its last posting.

**Fix.** Only what is read after a listing has begun goes into it, and it replaces the tables once every earlier part is through ([the
design](../mirror-waits.md)). A mirror of 356aa418 lists every ledger once when this release first opens it, which mends such tables.

**Cost.** A listing is written twice, the first time to an unlogged table.

**Test.** `TestAMirrorEqualsANewOneAfterOutagesUpgradesAndChangesOfRole`, the same on PostgreSQL, and `upgrade-leaves-mirror-wrong.sh`.
