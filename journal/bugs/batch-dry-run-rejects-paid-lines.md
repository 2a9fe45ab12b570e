# A dry run called a paid line rejected

**Found by.** A tester of e06120f6.

**How it showed.** A paid line was rejected for lack of the funds that it had taken, and that replaced the real outcomes.

**Cause.** A rehearsal takes no notice of ids, and a dry run did not look them up.

**Fix.** A line whose id is known gets its real outcome, from `Client.Recall`, which signs no call. Rehearsed rows are marked, and never replace real outcomes.

**Cost.** One query for 256 lines, and up to two more for each line whose id is used or dated, unless it is seen to be applied.

**Test.** `testADryRunAnswersAsTheRealRunWould`, in `TestWaysIn`.
