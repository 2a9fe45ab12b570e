# A faulty ledger and one liar could have a rejected tree settled as committed

A tester of e06120f6 found it among the stated limits of settlements.

**How it showed.** A root rejected a tree, and was expelled before a participant that had voted heard of that. A liar on either ledger read the secret of the vote.
A third ledger, which was faulty as a whole, stated that the tree had committed, with a proof that was made from that secret. The participant's operators then settled it as a commit, with no guess.

**Cause.** A commit could rest on another participant's word. Only the root's certificate is beyond one liar, and a participant kept none.

**Fix.** From format 6 a participant keeps that certificate, and passes it on as a [voucher](../vouchers.md). A commit that has nothing certified by the root is a guess. It takes `--guess` from the proposer and every approver,
and the refusal names the ledger on whose word it would rest. A ledger in format 5 must judge as e06120f6 does, so it is open to this until it switches.

**Cost.** One more batch, of 39 bytes, for each batch that commits a tree of several participants. Some true commits now take `--guess`, such as one on the word of a ledger that settled on a receipt, unless that receipt is given again.

**Tests.** `TestAFaultyLedgerAndOneLiarCannotCommitARejectedTree`, and the others in `internal/ledger/false_witness_test.go`.
