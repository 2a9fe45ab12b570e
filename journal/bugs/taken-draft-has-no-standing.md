# A draft whose id was taken did not say what became of the other call

**Found by** a tester. It came with [an earlier fix](cosigner-rehearses-used-id.md), and is not in e06120f6.

**How it showed.** In format 6, signing, sending or rehearsing such a draft exited with 6 and printed no JSON. The gateway's 409 and TypeScript's error had no `standing`.
A signer who was not told that the other call had committed might pay again under a new id.

**Cause.** The ledger turns the send down with a bare fault, so the draft never reached the submission that gives the standing outcome.

**Fix.** After `id_reused`, the command line, the gateway and TypeScript ask about the id, and give an outcome. Its `standing` is there if the member may see the other call.
Go's `Send` returns no outcome, and `Recall` gives it.

**Cost.** Two queries after such a failure.

**Tests.** `TestADraftWhoseIDIsTakenSaysWhatBecameOfTheOtherCall` and `testGatewayInbox` in `cli`, `inbox.test.ts`, and the script of this name in `tools/faults`.
