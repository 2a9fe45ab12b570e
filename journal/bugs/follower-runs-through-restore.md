# A running follower went through a restore unnoticed

**Found by** a model that tested the fixes to the clients.

**How it showed.** Followers in Go, TypeScript and the gateway were paused while their ledger was restored and ran past its old height. They kept a lost payment, never
showed a new one, and gave no error.

**Cause.** A follower dropped its cursor's mark after the first page, and went on by position alone.

**Fix.** It keeps its newest marked cursor: that of its last entry, or while it has none, one that it fetches every ten seconds. After a failed round, or six seconds
between two requests, it goes back there. Nothing comes twice, since it has yielded nothing since. If the mark is gone it ends with `foreign_cursor`, and otherwise it finds
what the restored ledger has. `Bookmark` no longer replaces a mark of another history, which would have hidden the restore from the gateway's stream.

**Test.** `resume_test.go` in `client`, and `restore.test.ts` in the TypeScript SDK.

**Other designs.** A certified header for every stretch would need no clock, but costs each follower a request and a pairing every 400 ms. As it is, a restore could
pass unnoticed only if the ledger were stopped, restored and past its old height within six seconds with no request failing, or within fifteen while a follower
with no entries stood still just before it fetched a mark. That much is open, and `TestAFollowerNoticesARestoreHoweverQuickItIs` is expected to fail.

**Cost.** A follower with no entries asks for one header every ten seconds, and after a lapse searches about that much again.
