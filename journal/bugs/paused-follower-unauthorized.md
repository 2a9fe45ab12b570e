# A client was rejected because its own permit or query had expired

**Found by** a model that tested followers (also `query-expires-in-outage`).

**How it showed.** A follower that was paused for five minutes ended as `unauthorized`. A read or withdrawal that waited out an outage of ten minutes ended as `expired`.

**Cause.** What had been signed before the wait was shown after it, and its refusal was taken for a verdict on the member.

**Fix.** Both SDKs believe such a refusal only if the permit or query is under a minute old by the wall clock, which runs on during a suspend. Otherwise they
sign again. A client whose clock is wrong is still told so.

**Test.** `stale_test.go` in `client`, and `waits.test.ts` in the TypeScript SDK.
