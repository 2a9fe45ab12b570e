# A backup stayed readable after its key was set

**Found by** a tester of e06120f6.

**How it showed.** After `backup_key` was added, earlier calls were still in plain text in the storage, and the history stayed so for good.

**Cause.** Nothing that had been shipped was ever shipped again.

**Fix.** Under a new key the shipper deletes the earlier checkpoints and log once it has a new checkpoint, and stores each segment of history again,
from the storage or from its disk. The label records how far it has come.

**Test.** `TestABackupBecomesWholeAgainByItself`, which checks the key of every object.

**Cost and limits.** One upload of the history for each new key. After the upgrade it reads the start of each segment once, or uploads them all if it
has only a public key. A bucket that keeps old versions still has those.

**A leaver's folder stays under its old key, and no shipper can safely change that.** A thief has the same key as a leaver that still lends its history from that folder, or as another
institution that reads it. Whatever shuts out the one shuts out the others. Reading leaves no trace in storage, and a reader that is down looks like one that is gone,
so only operators know when the last honest reader has the new key. An attempt that [stored the leaver's history again in place](../paths/refuse-and-rekey.patch) took that history from the leaver
(`TestANewcomersKeyTakesNoHistoryFromItsLeaver`). `TestARetiredKeyOpensNothingOfALeaver` is expected to fail.
