# A holder applies a lost commit only on its root's certificate

## The problem

After its cut, a root learns of its lost commits from their participants, and passes their proofs on to the ledgers that still hold. One liar on a holder can make such a proof for a faulty ledger,
so [a rejected tree could commit](bugs/false-claim-commits-after-a-cut.md). The root also [called a commit applied](bugs/commit-under-a-used-batch-number.md) on the strength of a batch's number alone.

## The rule

**A ledger applies writes, or says "applied", only on the other ledger's certificate or an operators' guess. Anything less is in doubt.**

| who checks the certificate, and when | result |
| --- | --- |
| The holder, from vouchers that every participant sends after the cut | [Built for format 6](vouchers.md#after-a-roots-cut). The holder forgets the root's past validators as it accepts the cut, and a receipt would show it the call's result. So it had to be waived in four cases |
| The holder, from a member's receipt | Not built. Another holder may have aborted on the root's denial by then, and only the root knows that |
| The root, for every claim | Not built. A peer may show 262,144 claims, each check is a pairing, and few of those trees are held anywhere |
| **The root, when a holder asks** | It takes two more round trips once the root has opened, and one check for each tree in doubt and claimant. Claims that were stored in format 6 go the same way |

The root still passes bare claims on to a holder of format 7, marked as such. Only the holder can see that one does not count its vote, and so a faulty ledger with no liar keeps no tree in doubt that way.

A tree that stays in doubt has a healthy root, so it is settled with no expulsion. The order of fences and guesses is the same. A ledger that has accepted the cut counts as one that can no longer vote,
since no block of the old validators can hear it. A holder must be level with the root first, or a guess could overtake a decision that the cut has kept.

## What it costs

No batch, record or header of ordinary trade changes. A ledger that has never had a cut does no more work. One that has had a cut reads one more key, which is nearly always absent,
when a commit is finished, when it is asked about, and when its outcome expires. We counted that, and did not time it.

The real price is paid when a root and a holder are both cut, and a third participant keeps a deal that had finished. It has dropped its voucher, so each such tree takes a guess and a round of approvals.
`all-ledgers-lost-at-once.sh` loses six ledgers under load, and counts those guesses.

| to spare those guesses | why not |
| --- | --- |
| Keep the vouchers of finished deals | Every deal of several participants would keep a certificate for the retention of ids |
| Have a holder that was cut drop its part, and name the split | It needs no operator, but ends for good what a guess could still commit. A faulty peer could bring it about with any junk |

## Wrong guesses

- We first let a certified proof replace all the others in the root's answer. But a receipt does not name its tree's serial, so a faulty ledger could have had another tree's true receipt certified, and hidden the real proof.
  `TestTheCertificateOfAnotherTreeHidesNoTrueOne` guards that.
- A certificate may come only for the proof that was claimed. Otherwise a faulty ledger could let one holder abort on junk, and then bring the true voucher for the next.
- A holder keeps the claim that left it in doubt, so that operators can guess the commit once the claimant is gone. The search showed, in 4 of its first 1,500 seeds, that this could apply half of a ledger's part:
  the holder had lost its last vote, so a healthy ledger's statement did not count there, and the guess fell back on a false claim of fewer votes. A stated commit now rules that out.
- That left such a holder able neither to commit nor to abort, short of expelling the healthy ledger. Three of the next 3,000 seeds ended so, one with no lie at all: the root had opened without a ledger for good.
  Its operators can now give up its part by a guess. That is named as a split, and is not recorded as an abort, which would have left the next holder between an abort and a commit.
- A root's late record could commit a tree behind a fence. It is now held there, as a batch's commit is.

## What is left

- A certificate from a rival cut that gave seats to other validators cannot be checked, since the root has only that cut's digest. Those trees take a guess.
- A commit that was settled in format 6 on a receipt or on the root's statement has nothing to show.
- A member's receipt from a lost block does not end a tree by itself. Operators read it, and guess.
- A commit that a peer can no longer confirm stays neither applied nor split for good. `health` names the period, and not the deals.
