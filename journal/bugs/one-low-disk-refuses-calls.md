# One leader's nearly full disk made Go clients refuse calls

**Found by** a model that checked a record of calls under faults.

**How it showed.** The leader's disk fell to its reserve on an otherwise idle ledger. Of 400 calls with no patience, 91 were refused as
`overloaded`, and 36 of 400 others took over a second, although six validators would have taken them all.

**Cause.** A validator said `busy` both for the ledger's load and for its own disk. The Go client took either for load, so it paused its
submitter, narrowed the window, and asked the same validator again. The TypeScript client moves on after any `busy`, and refused none of 300 calls.

**Fix.** The decline has `try_another` set if the validator's own disk is the only cause. The Go client then avoids that seat, and sends the
call to another without slowing down. It does so once for each seat and request, so liars cannot keep a request moving with no pause.
A liar that sets the flag only loses the client. A `busy` for load is treated as before.

Taking calls until three disks are full would have been simpler, but the manual promises that a validator refuses them at its reserve.

**Tests.** `TestALeaderWithAFullDiskIsLeftAtOnceAndSlowsNobody` and `TestNoSeatPassesAnErrandOnTwiceWithoutAPause` in `client/internal/courier`,
and `TestABusyValidatorSaysToTryAnotherOnlyForItsOwnDisk` in `internal/validator`. On real processes no call is now refused, with one full
disk under either engine, or with two under Simplex.

**Cost.** There is one new field, which earlier clients ignore, so a Go program must be built again to gain from it. Calls take one more hop
while the leader is avoided, which may last a minute after its disk has room again.
