# A call was told that it was refused, although it had committed before it was submitted

**Found by** a model that tested the clients, as a lead.

**How it showed.** A refusal was slow to reach a Go client. Meanwhile another program sent the call again, and it committed. The first client was then given the call
once more, with little patience, and answered with the old refusal.

**Cause.** A second submission waits for the first, and shared its refusal if its own patience was over. That refusal could be older than the second submission.

**Fix.** It shares the ledger's refusal only if it had joined before the request for that was sent. Otherwise it is sent itself. The TypeScript SDK keeps its submissions apart.

**Way not taken.** If no refusal were shared, many repeats of one call would each wait for all the attempts before their own, long after their patience had ended.

**Tests.** `TestASubmissionIsNotGivenARefusalThatIsOlderThanItself` in `client` failed before the fix. `TestImpatientSubmissionsShareARefusalThatIsNewerThanThey` guards the sharing.

**Cost.** Submissions that join that late make one more attempt between them.
