# A mirror showed a numbered log with a gap

**Found by** a tester of f8f3e02b.

**How it showed.** Entry 1 was of a deal with a ledger that was down, and entry 2 of a local deal. The mirror showed entry 2 and the length 2, with no
entry 1.

**Cause.** The sieve passed over a log's head, since in format 7 an earlier entry may be that of a later deal, and such waits could chain for ever.

**Fix.** In format 8 roots take turns at a log, so a deal waits for those of all earlier entries. In format 7 it waits for those that are incomplete
or were decided before it, which cannot chain. Showing the deal and keeping only its entry back was the other choice, but that shows half of a deal.

**Cost.** While a ledger is down, every deal that appends after a held one is held too. In format 7, an entry whose deal is complete, is held, and was
decided after that of a higher number can still leave a gap.

**Test.** `TestALaterEntryOfALogWaitsForOneThatIsHeld`, the seeded test of a mirror's life, and `mirror-shows-log-with-gap.sh`.
