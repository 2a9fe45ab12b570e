# A new ledger refused to register another of four seats

**Found by** a tester of e06120f6.

**How it showed.** In a consortium that was founded in format 4 and had switched, a new ledger refused its own part of `propose ledger @all` for good, "until a has switched to format 5".

**Cause.** It took the founders' formats from the genesis. They greet it only once they have registered it, which happens in the same round.

**Fix.** From format 6, a founder that has yet to be heard does not hold up a registration. It still holds up a change of the ledger's own size, which a peer of format 4 could never follow.
There is no cost.

**Test.** `TestANewLedgerRegistersOneOfAnySizeBeforeItHasHeardTheFounders`.
