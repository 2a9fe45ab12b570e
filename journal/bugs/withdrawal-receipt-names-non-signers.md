# A withdrawal's receipt named signers who had not signed

**Found by** a model that tested access.

**How it showed.** A seller made up a draft under the id of a committed sale, and withdrew it. `verify` showed the receipt as a later rejection of the buyer's and the seller's call.

**Cause.** The answer to a withdrawal is an outcome whose signers are the names in the draft. Its only mark is attempt 0, and it was shown as any other outcome.

**Fix.** The command line and the gateway treat every outcome of a draft that was never submitted apart. JSON has no `signers` for it, and the text says that nobody is
known to have signed, and that it tells nothing of another call with the id. This also covers receipts that exist already. The ledger's answer is unchanged, since
released SDKs match it with the draft by those names. In the SDKs, attempt 0 is now documented as the mark.

The exit code of `verify` is no fault. With no terms, 0 has always meant that each receipt is genuine, even a rejection's, and a receipt does not show
its call's arguments. Given the terms, a withdrawal exits with 3. The manual's list of commands now says so too.

**Test.** `inbox_test.go` in `cli`.
