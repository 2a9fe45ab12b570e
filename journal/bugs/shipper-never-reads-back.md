# A rotten backup was called current

**Found by** a model that listed what the shipper's lists cannot show.

**How it showed.** One changed byte in the shipped checkpoint left `calltree_backup_height` current and `health` silent. Only a dry run found it.

**Cause.** The shipper went by names and sizes.

**Fix.** It reads its shelf back in slow rounds. After a rotten part or object of the log it ships its next checkpoint. Rotten history is shipped again, or reported.

**Cost.** Up to 256 KiB a second is downloaded, which is 21 GiB a day. Files of history were at first drawn at random, so one could go unread for any time. They are now read in turn. With only a public key nothing can be read, so that backup still needs dry runs.

**Test.** `TestRottenBytesAreFoundAndReplaced` and `TestEveryFileOfALongHistoryIsReadInItsTurn`.
