# The explorer showed a commit that was not applied as plain green

**How it showed.** A deal that was decided just before a participant was cut off read "committed", while `trace` said that it was not yet applied.
Five lesser faults came with it: a search stopped looking, a phone showed the deal 2,100 px down, picking a deal lost the focus, a ledger that was down showed "block 0", and epochs were sorted by number.

**Cause.** The page never read `applied`.

**Fix.** A commit is green only once it is known to be applied. One from the list has not been asked about, and says so.

**Test.** `explorer-use.test.ts`. **Cost.** A search for an id that does not exist asks again every 5 s while its page is visible.
