# After a cut, an abort needs denials

Presumed abort rests on a root that forgets no commit. A cut takes that away. Format 5 mended it by having the root hear its peers first, and five bugs showed ways in which
"no peer told me" differs from "nobody committed".

**A tree that has voted before its root's cut aborts only once every ledger that may have taken part has denied the commit.** The holder names those ledgers, and the root says
whether it has heard each in full. `internal/ledger/denial.go` has the argument.

| option | why not |
| --- | --- |
| the root alone decides whom to await | it decides from a state that may lack the participant. It still awaits those that its peers name, which protects holders in format 5 and names splits sooner |
| list the peers in the cut's file | its drafter may not know them either |
| the holder asks the participants itself | two latecomers need not have registered each other, and each would have to show that it has fenced the old validators |
| keep a record for as long as its commit is unfinished | records go in order, so one absent ledger would stop all pruning. The unfinished proofs are kept anyway, for settlements |
| forget a proof once its commit has finished | a holder that has been cut back could then only drop a deal that it could have applied |
| new fields in the header, for the nonce and the digest | clients and peers of e06120f6 refuse those |

A first plan kept a ledger closed over any difference with a peer, expulsions included. But expelling on a peer's word is safe, since no holder relies on the root's expulsions
any more, and it needs no further proposal to open.

A holder in format 5 waits only while it is told nothing. So the root sends it no empty proof, which it would take for an abort, and after a loss [no abort of an earlier tree](bugs/expulsion-aborts-applied-deal.md).
