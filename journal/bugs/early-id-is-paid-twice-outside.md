# A call whose UUIDv7 was dated ahead was paid twice after a cut

**Found by** a tester of 8ef39ab1, with `early-id-is-paid-twice-outside.sh`. It could also be rejected, though it had been paid.

**Cause.** An id counted as new if its date was after the reopening or the repair, but a member's clock may be ahead.

**First fix.** While a port or a peer is in doubt, an id from the next 30 minutes is new only if it first arrives within 5 s of its date. That left
a lost call which first came again at its date, and one that was dated further ahead. It stays, for lost blocks of an earlier format.

**Fix.** No deal commits an order before the date of its id, give or take a second. The doubt then reaches to a second after the ledger has started
again, and so covers every id that lost blocks can have paid. The other way was to hold up every call for half an hour after a cut, which would
still have missed ids from further ahead.

**Cost.** A deal through a port, from a clock that is over 1 s ahead, is refused until its date, and its hold is cancelled each time. Deals without
orders pay one comparison. After a cut, drafts from the next half hour wait as ids with no date do.

**Tests.** `TestNoUUIDIsPaidTwiceWhateverItsDate` and `TestAUUIDThatIsDatedAheadWaitsLikeAnyOldID`.
