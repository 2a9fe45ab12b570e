# A service that listed null terms had its port stopped

**Found by** a tester of 8cc8492b, which had caused it.

**How it showed.** While any hold was open, the audit said that the ledger had lost blocks, and a connector that had restarted took no deals.

**Cause.** A hold's terms are compared with its order's, and JSON's `null` was taken for terms.

**Fix.** `null` means none, and JSON that is listed as a string is compared as JSON. The finding says that the listing may be at fault, and the manual's
table has the field. A service that lists only a part of the terms is still stopped, and `port check` does not show that beforehand.

**Tests.** `TestNoDealIsBookedOnAHoldWithOtherTerms`, and `tools/faults/null-terms-stop-port.sh`.

**The same kind.** An EUC_JP database takes U+00A6 and gives back U+FFE4, so one such character in a memo stopped its port. Where the terms differ, the
connector now asks the database how it would keep the order's. `TestTermsAreComparedAsTheSystemKeepsThem`, `TestOutsideADatabaseSaysHowItKeepsTerms`
and `tools/faults/encoded-terms-stop-port.sh` show it.
