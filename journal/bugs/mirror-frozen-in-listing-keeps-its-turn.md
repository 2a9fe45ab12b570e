# A mirror that froze while it showed a listing kept its turn

**Found by** a tester of 6d298254, on a Unix socket. After 60 s the server was still trying to write, and a spare of another role still waited.

**Cause.** The listing's rows came through the mirror, a megabyte at a time. A server that is blocked in a write heeds none of its time limits.

**Fix.** The server copies the rows itself. The mirror fetches only their keys, in replies of 32 KiB, which a socket's buffer takes whole.

**Cost.** Two statements for each 32 KiB of keys.

**Test.** `TestOutsideAListingOfAnySizeWritesOnlyWhatDiffers` measures every reply. The tester's script waited for a blocked write, which no longer comes, so
`mirror-frozen-in-listing-keeps-its-turn.sh` freezes the mirror at that or at any other wait after the statement that fetches.
