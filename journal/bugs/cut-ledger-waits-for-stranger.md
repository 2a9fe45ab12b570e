# A cut ledger waited for a founder that had never registered it

**Found by** a tester of e06120f6, by reading.

**How it showed.** A ledger that had joined later was cut, and stayed closed. One founder had never registered it, and so could not accept the cut. Expelling that founder opened the ledger, but left its trees in doubt on the others.

**Cause.** A later ledger knows every founder. After a cut it cannot tell a stranger from a founder that greeted it in a lost block.

**Fix.** `propose cut @all` reads each founder's registrations, and writes the cut ledger a proposal that names the strangers as reconciled. The ledger takes that only for a founder that it has never heard. It then counts the stranger as having denied every commit.

**Cost.** That ledger's operators approve one proposal, and `propose cut` waits for it to start.

**Tests.** `TestALatecomerOpensWithoutAFounderThatNeverRegisteredIt` and `tools/faults/cut-ledger-waits-for-stranger.sh`.
