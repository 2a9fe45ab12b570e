# Calls for a missing root piled up in the client

**Found by** a tester of 397c831.

**How it showed.** While `title` had no quorum, a client signed every new call for it. They all began when it returned, whatever their patience, and crowded out new deals.

**Cause.** Only a bounce narrowed a window, and a signed call is always followed to its end.

**Fix.** With 64 calls undecided and nothing certified for 2 s, both SDKs ask the validators how they are. Unless f + 1 are ready, further calls wait unsent, and are
refused as `unavailable` when their patience ends. Silence alone would not do: trees that wait for another ledger would then hold up every call on a healthy root.

**Cost.** Validators take 6 s to say that they are stalled, so the calls of those seconds still run late. So do the first 64.

**Test.** `TestCallsDoNotPileUpForARootThatHasStopped`, and `absence.test.ts`.
