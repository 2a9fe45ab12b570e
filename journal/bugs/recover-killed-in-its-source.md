# `recover` could not be run again after it was killed in the folder that it had rebuilt from

**How it showed.** The one validator that still had data was being given the cut's state when `recover` stopped. Its history and votes had been set aside, so the next run found no whole source.
Nothing was deleted, but an operator would have had to move the files back by hand.

**Fix.** `recover` notes what a folder holds before it replaces anything. While that note is there, no other command opens the folder, and the next `recover` first puts it back as it was.

**Limit.** The note goes just before the mark beside the key is renewed, since that deletes the farewell, which may be a source. A kill between the two leaves a whole folder whose validator catches up before it votes.

**Test.** `TestARecoveryThatStopsInTheOnlyFolderWithDataCanBeRunAgain`.
