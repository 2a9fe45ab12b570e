# A second cut forgot that a peer was never heard

**Found by** a tester of format 6, before its release.

**How it showed.** A root lost a sale, expelled the absent peer that had applied it, and was cut again before it opened. The id then committed a second time.

**Cause.** The unlisted period was noted only on opening, from a list of names that each cut begins anew.

**Fix.** A closed ledger notes it on entering a cut too. Carrying the names over would also have overruled its peers about proposals that the second cut has lost.

**Cost.** Such a period must be reconciled, as after one cut.

**Test.** `TestASecondCutKeepsTheDoubtAboutAnUnheardPeer`.
