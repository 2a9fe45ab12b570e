# Once an expelled founder had gone, `@all`, `member list` and `health` failed for good

**Found by** a model that tested the fixes to governance.

**How it showed.** With one ledger dead and expelled, `propose member @all` exited with 4, so a stolen key could not be replaced in the documented way.

**Cause.** Those commands ask every ledger in the network folder, and a founder is in the genesis.

**Fix.** They leave out, with a note, a ledger that does not answer and that every peer which does answer has expelled. One that is named is still asked.
A model that tested this found the same in `in-doubt` and `checkpoint`, which now do likewise. So does `inbox`, in which another found it.

**Test.** `TestALedgerThatHasGoneIsLeftOutOnlyOnceAllTheOthersHaveExpelledIt` in `cli`.

**Cost.** One more round of questions, and up to 3 s for a ledger that hangs. A ledger that is let back has missed those proposals, which `member list` shows.
