# Calls for a missing root piled up in the client

**Found by** a tester of 397c831.

**How it showed.** While `title` had no quorum, a client signed every new call for it. They all began when it returned, whatever their patience, and crowded out new deals.

**Cause.** Only a bounce narrowed a window, and a signed call is always followed to its end.

**Fix.** With 64 calls undecided and nothing certified for 2 s, both SDKs ask the validators how they are. Unless f + 1 are ready, further calls wait unsent, and are
refused as `unavailable` when their patience ends. Silence alone would not do: trees that wait for another ledger would then hold up every call on a healthy root.

**Cost.** Validators take 6 s to say that they are stalled, so the calls of those seconds still run late. So do the first 64.

**Why those are no bug.** Patience is how long refusals are retried, in the SDKs, the gateway and the commands alike, and no promise makes it a time by which a call has run. A signed call that has left
cannot be taken back, since any validator may hold it. Its caller is never told that it was refused: it gets the true outcome, or `pending` with the call's id and expiry if its own wait ends first.
A caller who needs a bound sets `Expires`, or prepares the call with `--valid-for`. Letting each call expire with its patience would turn every short outage, and every slow clock, into rejections that use up ids.

**Test.** `TestCallsDoNotPileUpForARootThatHasStopped`, `TestACallThatOutlastsItsPatienceInAnOutageIsNeverCalledRefused`, and `absence.test.ts`.
