# `inbox` said that no drafts wait, though one did

**Found by** a model that tested the clients.

**How it showed.** A member's new key had been enacted on one ledger, and not yet on the root of a draft. `inbox` said that none waited, and exited with 0.

**Cause.** It took any `unauthorized` to mean that the member does not belong to that ledger.

**Fix.** It passes over only a ledger that says so, and fails for any other. The message for an empty inbox names the ledgers that were read.

**Test.** `TestCoSigningThroughTheInbox` in `cli`.
