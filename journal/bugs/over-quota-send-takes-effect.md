# A send that was refused as `over_quota` took effect later

**Found by** a tester of e06120f6, as a lead.

**How it showed.** A send was refused, and its sender withdrew another draft. A leader then ordered a copy of the same query, and the draft was in the other party's inbox, signed.

**Cause.** A ledger did not remember queries, and each is valid for ten minutes. The same held for a send that was turned down for any other reason that can pass.

**Fix.** From format 6, a ledger notes why it turned a send down until that query expires, and gives every copy the same answer. A new send of the draft is judged afresh.
In earlier formats, or if an earlier query for the same send met an overload, both SDKs say that it is not known, with the same code.

Refusing all of a sender's queries up to that expiry would need no notes, but one client with a fast clock would then block its member's other sends.

**Cost.** One look-up for each send, and a note for each that is turned down. Before format 6 the exit code is 5, and not 4.

**Tests.** `inbox_copies_test.go` in `internal/ledger`, `TestASendOverQuotaIsRefusedOnlyIfNoCopyCanBeTaken`, and `absence.test.ts`.
