# A deal that spent the same outside funds twice was refused for ever

**Found by** the review of the design of ports. It was first left to the manual.

**How it showed.** A deal paid 60 and then 60 from a balance of 100. The second try was busy, since the first hold might be cancelled. The client tried again until it gave up, and a timer never gave up.

**Cause.** The rule spoke of "the other holds", and an outside system could not tell whose they were.

**Fix.** A try is rejected if it would fail however the holds of *other attempts* end. The terms of a port with callers have an `attempt`, which is the id of that attempt's first order.
A contract that makes its own terms gets its earlier tries from `ctx.Asked`. `port check` tests the rule, with the two tries in either sequence.
A token's order lists what its attempt's earlier tries tie up, and the chain reads that only if it is short (`TestOutsideADealThatSpendsTheSameTokensTwiceIsRejected`).

| option | why not |
| --- | --- |
| the ledger rejects a busy try of a deal that has a hold already | the funds may be another deal's, or the token paused |
| the same, but only if no other deal had an order open | a busy port always has one |
| cancel the deal's own holds, and try again | with 100, another's 30, and its own 40 and 40, that try is held, though the deal could yet succeed |
| a busy answer names the holds in its way | a chain would need a list for each account |
| name the attempt by the deal's id and time | a retry can have the same time, and meet the last attempt's hold before that is cancelled |
| let a deal spend what it is being paid | its confirms would have to be done in sequence, and the first may be stuck |

**Tests.** `TestADealThatSpendsTheSameFundsTwiceIsRejected`, `TestOutsidePostgres/attempts` and `TestTheCheckCatchesAServiceThatBreaksEachRule`. `TestPortSeeds` checks that an attempt is told of just its own tries.
