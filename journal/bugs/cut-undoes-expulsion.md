# A cut let an expelled ledger back

**Found by** a tester of e06120f6.

**How it showed.** Two ledgers expelled a third. One of them lost that block in a cut, and the third wrote on it again. `health` passed.

**Cause.** Nothing compared a cut ledger's peers with those of the others.

**Fix.** Peers name the ledgers that they have expelled. After a loss, a ledger expels those as it opens, unless a proposal has named them since. `health` says
so.

**Cost.** A ledger that deals with one which a peer has expelled must let it back after each cut that admits a loss. An expulsion that no peer shares needs
[a deposit](cut-gives-back-what-was-taken.md).

**Tests.** `TestACutUndoesNoExpulsionThatAPeerHasToo`.
