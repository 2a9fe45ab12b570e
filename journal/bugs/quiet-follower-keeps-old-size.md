# A quiet follower never learned that its ledger had grown

**Found by** a tester of e06120f6.

**How it showed.** A payee followed its events while the ledger grew from four seats to seven. Two liars then hid a payment from it, with no error.

**Cause.** Handovers came only with entries, so the follower went on taking the word of two validators.

**Fix.** In both SDKs, a reader passes a block only with a recent certificate at or above it, and only if its panel is of the newest epoch that it then knows.
A page carries that certificate, and `Locate` gives it if the validator is of an earlier release. A reader that is over a minute behind asks one ordered query a minute.
The list of observers, and `describe` in TypeScript, look for handovers as soon as a validator speaks of a later epoch.

Sending handovers with each page would not do, since the liars may be the whole panel. Asking every minute would leave that minute open to them for new blocks too.

That first fix left an entry from just before the growth open, since the old set had certified its block, and lately. So after each stretch a reader also hears that the epoch still lasts.
A quorum says so in `Health`, or else the reader asks an ordered query, which brings the handovers. A query for every stretch would cost a signature and a block each time.

If the liars, with any honest validator that has yet to hear of the growth, are a quorum of the last set that a client knows, they can certify whatever they like for it. Only a newer checkpoint helps then.

**Cost.** Each stretch takes [at most one](distant-follower-falls-behind.md) more round trip, with a small unsigned request to every validator. At the tip, one more certificate is sent and checked. Beside validators of an earlier release,
each stretch also takes a signature and a request. A reader waits while the ledger has no quorum, and one that reaches less than a quorum takes up to a second and a query for each stretch.

**Test.** `TestTwoLiarsHideNothingFromAFollowerThatBeganWithFourSeats`, `sizes.test.ts` and `head.test.ts`.
