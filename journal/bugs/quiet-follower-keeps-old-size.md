# A quiet follower never learned that its ledger had grown

**Found by** a tester of e06120f6.

**How it showed.** A payee followed its events while the ledger grew from four seats to seven. Two liars then hid a payment from it, with no error.

**Cause.** Handovers came only with entries, so the follower went on taking the word of two validators.

**Fix.** In both SDKs, a reader passes a block only with a recent certificate at or above it, and only if its panel is of the newest epoch that it then knows.
A page carries that certificate, and `Locate` gives it if the validator is of an earlier release. A reader that is over a minute behind asks one ordered query a minute.
The list of observers, and `describe` in TypeScript, look for handovers as soon as a validator speaks of a later epoch.

Sending handovers with each page would not do, since the liars may be the whole panel. Asking every minute would leave that minute open to them for new blocks too.
What remains is a reader that is under a minute behind while the ledger grows and more validators turn liars than its old size allowed. They could hide an entry from before the growth.
If the liars are a quorum of the last set that a client knows, only a newer checkpoint helps.

**Cost.** One more certificate is sent and checked for each stretch at the tip. Beside validators of an earlier release, each stretch also takes a signature and a request.
A reader with a long backlog waits while the ledger has no quorum.

**Test.** `TestTwoLiarsHideNothingFromAFollowerThatBeganWithFourSeats`, and `sizes.test.ts`.
