# A participant passes on its root's certificate

## The problem

A root is gone, one participant says that it has committed a tree, and another must settle that tree. In one history the root committed and reached only the first ledger. In the other the root rejected the tree, the first ledger is faulty,
and [one liar has made its proof](bugs/faulty-ledger-settles-rejected-tree.md). The settling ledger saw the same in both, so it needed new evidence. No secret will do, since each validator knows all of its ledger's secrets. It takes a quorum's signatures.

## The rule

**A commit that the root has not certified is a guess.** So that true commits seldom are, the root follows a batch of commits with a summary, which is a batch with only their Merkle root. A participant keeps the certificate,
the stream's hashes and the commits of the delivery until those commits are finished. It hashes nothing until a settlement asks for a voucher.

| option | result |
| --- | --- |
| Commit only on the root's own receipt, statement or batch | Ten of the first 105 seeds of `TestSettlementSeeds` failed: eight left holds that nothing could end, and two split healthy ledgers |
| Pass on the whole batch | Not built. It has other members' deals, and may be five times as large as a proposal |
| Send commits in batches of their own | One load took 151 batches in place of 79. Such a batch also shows other trees' serials, with which a ledger can ask about them |
| Put the Merkle root in the stream's head | Not built. Clients of e06120f6 read that leaf, and refuse a new field |
| End the batch with the Merkle root, and pass on the state of SHA-256 before it | Not built. It needs no more batches. But a peer can influence the last bytes of a batch that has no such ending, and so might forge one |
| Hash a batch in two parts | Not built. It needs no more batches either. But a validator that has yet to execute its ledger's switch would take a true delivery for a forgery, and could be given the two hashes in the place of the batch |
| **A summary** | It can add as many batches as the third option, but each has 39 bytes and travels with its block's others. Carriers and the order of messages do not change |

With the other fixes of that time, [a deal took 16% more CPU](format-6.md).

A ledger that settles on a voucher or on the root's statement keeps that for the next. It does not pass on a receipt, which would show the call's result to whoever knows the serial.
The voucher is not part of the signed statement, since it needs no signer's word, and 47 statements with one each would not fit a proposal.

In the seeds of `TestSettlementSeeds` that begin in format 6, careful operators end every hold without guessing a commit.

## After a root's cut

In format 6, a holder still commits on a proof that a participant has shown to the root after its cut. We [tried vouchers there](paths/vouchers-after-a-cut.patch), with the holder as their judge, and left that out.
A healthy participant that had settled on a receipt had no voucher, and a bare proof still had to do in four other cases. Format 7 has [the root judge them](lost-commits.md), and excuses no case.
