# A call whose UUIDv7 was dated ahead was paid twice after a cut

**Found by** a tester of 8ef39ab1, with `early-id-is-paid-twice-outside.sh`. It could also be rejected, though it had been paid.

**Cause.** An id counted as new if its date was after the reopening or the repair, but a member's clock may be 30 minutes ahead.

**Fix.** While a port or a peer is in doubt, an id from those 30 minutes is new only if it first arrives within 5 s of its date. One that has
waited goes on waiting, and so does one that is dated further ahead than that.

**Cost.** Drafts from that half hour, and calls from a clock that is over 5 s wrong, wait as ids with no date do. A lost call that first comes again
within 5 s of its own date is still taken for new. To close that, every call would have to wait for the whole half hour, or a port would have to refuse
every id that is ahead. Both stop sound members' payments.

**Tests.** `TestAUUIDThatIsDatedAheadWaitsLikeAnyOldID`. `TestAUUIDThatFirstComesAgainAtItsDateIsTakenForNew` shows what is left.
