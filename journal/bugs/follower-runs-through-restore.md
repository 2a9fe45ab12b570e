# A running follower went through a restore unnoticed

**Found by** a model that tested the fixes to the clients.

**How it showed.** Followers in Go, TypeScript and the gateway were paused while their ledger was restored and ran past its old height. They kept a lost payment, never
showed a new one, and gave no error.

**Cause.** A follower dropped its cursor's mark after the first page, and went on by position alone.

**Fix.** Each page of history has the marks of its last 128 blocks. A reader accepts a stretch only if three validators give the same mark for the block in which it
ends, and sends that mark with its next request, so each stretch is tied to the one before it with no clock. If the mark is gone, the reader goes back to its last
entry. It then ends with `foreign_cursor`, or finds what the restored ledger has. The places that `Reached` reports have the mark too, so the gateway cannot give
one the mark of another history. A statement that renews its head now checks that the old head's block is still there, since it had the same fault.

**A first fix that failed.** It went back to a marked cursor after a failed round, or six seconds between two requests. A devnet can be restored in two, and
`calltree events` and the gateway then kept the lost call and missed eight new ones.

**Test.** `resume_test.go` in `client`, and `restore.test.ts` and `marks.test.ts` in the TypeScript SDK.

**Other designs.** A certified header for every stretch would cost each follower a pairing every 400 ms.

**Cost.** A page is up to 1.3 KB longer, and a validator reads one more block for each request. If pages end far apart, or a quick liar gives a false mark, the round is
repeated once. Validators of earlier releases give no marks, so a reader that relies on three of those goes by position alone, as it did in those releases.
