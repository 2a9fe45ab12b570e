# `renew` reported success without the anchor, or blamed the ledger

**Found by** a model that followed a lead from the review of the clients' fixes.

**How it showed.** A member who had not seen a rotation ran `renew` while the link was out for 3.5 s. It exited with 0, and the receipt had gained no anchor.
If the process was stopped for 11 s, it said that the ledger was unavailable. `Renew` also gave up on a slow answer after 10 s, whatever its context's deadline.

**Cause.** The search for handovers ends after 3 s, and reports no failure. An answer to `Health` was then taken to show that the search had been heard. Each question had a fixed 10 s.

**Fix.** Some validator must answer the question about handovers itself. Each question waits until the caller's deadline if there is one, and is asked again after a standstill.
Once five validators have failed to help, the last two get 10 s. TypeScript already failed if its search heard nobody, and waits for an anchor as long as its signal allows.

**Tests.** `TestRenewWaitsForSlowAnswersUntilItsDeadline` and `TestValidatorsAreAskedAgainForAnAnchorOnlyAfterAStandstill` failed before the fix.
`TestTwoValidatorsCannotUseUpTheDeadlineOfRenew` guards the longer wait.

**Cost.** None was measured.
