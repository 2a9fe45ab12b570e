# The Go client took ten seconds to find a rotation

**Found by** a model that tested the clients' fixes.

**How it showed.** Six of the validators that a client knew had been replaced, and their addresses were silent. The seventh was cut off from its ledger, and still answered.
Every call and read took 10.1 s, which is longer than the client waits by default. The fault came with [an earlier fix](inbox-floods-modest-link.md), and was never released.

**Cause.** Silence no longer began a search of the validators, on the ground that one which answers shows the handovers with its proofs. One that is cut off has no proofs to send.
The search began only when a silent connection was given up.

**Fix.** When a request is overdue, the client asks the validators that answer for their handovers, over the connections that it has. The same case takes 1.5 to 3.3 s.
TypeScript needed no change: it took 3.1 to 5.3 s.

**Test.** `TestAValidatorThatIsCutOffIsAskedForHandoversOnItsOwnConnection`, which failed before the fix.

**Cost.** While requests are overdue, each validator that answers gets at most one search a second. No connection is opened for it.
