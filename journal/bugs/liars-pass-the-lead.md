# Two liars stopped a ledger by naming each other as heirs

**Found by** seed 303 of the whole validators at 02034def, in which a ledger made no block for 33 s.

Liars in seats 0 and 1 made no block. Seat 0 was timed out, and seat 1 then named it as its heir. Followers refuse an heir that is sitting out, but a rest doubles only as fast as the timeout does,
so it had always ended. After f + 2 terms without a block they refuse nobody. So the lead never reached seat 2.

**The fix.** Followers take an heir only from a leader in whose term a block has become final. Otherwise they make their own choice, which goes round the seats.

**Test:** `TestTwoLiarsThatMakeNoBlockCannotHandTheLeadBackAndForth`.
