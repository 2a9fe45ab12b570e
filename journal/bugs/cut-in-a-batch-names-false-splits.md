# A cut at a partly applied batch named whole deals as split

**Found by** reading, and shown by the test. It was not shown on real processes.

**How it showed.** A participant applied nine of a batch's twelve heavy commits in one block, and was later cut back to that block. It had all twelve deals afterwards, but both ledgers named nine as split.

**Cause.** The batch was unconsumed, so the root sent all its commits again. Just before, it said that those trees were finished, so the participant forgot that it had applied them.

**Fix.** From format 6, a participant passes over the commits that are in its own records of the same batch.

**Cost.** One scan for each record that it is sent while the two get level.

**Test.** `TestACutAtAPartlyAppliedBatchNamesNoSplit`.
