# A record's versions showed anybody when it was written

**Found by** a tester of 356aa418.

**How it showed.** Bob asked for the versions of Alice's sealed bid, with `Streams`. He was given no value, but exactly the blocks that had
written it, and none for a bid that did not exist.

**Cause.** The index of written keys chose the blocks, without asking the read rule. A test of two states that differ only in hidden data
showed three more ways by which that reached him: where a page ended, the work of the read rule on hidden versions, which also ended pages,
and the digest of a page that is asked to end inside a block.

**Fix.** A page of versions has no counts of streams, and passes a block whole unless it shows something of it. It covers a fixed number of
blocks at most. The index serves only a viewer who may read the record now. A key that is barred whatever its value has every block skipped,
and for any other viewer every block is read. Work on hidden versions has a budget of its own.

| option | why not |
| --- | --- |
| only refuse `Streams` with a key | the ends of pages and the digests still tell |
| never end a page for work on hidden versions | a hot record would hold a validator's reader for minutes, and its page would never come |
| use the index only if the rule goes by the key alone | an owner's `history` of a title would search the whole ledger |

**Cost.** Under a rule that depends on the record, a former reader's `history`, or that of a deleted record, reads every block. Each request
for versions also looks at the present value, between two blocks.

**What is left.** A page ends early if the hidden versions in it exhaust their own budget. For a present reader that takes 32 MiB of their
blocks, and for anybody else 268 million steps of the rule. The time that an answer takes is not hidden.

**Tests.** `TestStatesThatDifferOnlyInHiddenDataGiveAMemberTheSameAnswers`, `TestNeitherTheEndOfAPageNorItsDigestShowsAHiddenRecord`, and the
fault script of this name.
