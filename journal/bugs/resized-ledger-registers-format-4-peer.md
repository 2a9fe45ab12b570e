# A ledger of eight seats registered one of format 4

**Found by** a tester of e06120f6.

**How it showed.** Every step of "Add a ledger" passed, no deal between the two did, and `health` said only "cannot reach".

**Cause.** Format 4 cannot follow a handover to another size, and a registration does not say which format its ledger is in.

**Fix.** `propose ledger` knows both, and refuses with the command that mends it. `health` names this cause, and warns of a registration that only one side has made.

**Cost.** None.

**Test.** `TestHealthSaysWhyTwoLedgersCannotDeal`.
