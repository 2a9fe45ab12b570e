# A new ledger expelled a sound founder on an outcast's word

**Found by** a tester of the [fix for expelled founders](new-ledger-trusts-expelled-founder.md), before its release.

**How it showed.** Two founders had expelled a third, which had expelled one of them. `propose` added both expulsions to a new ledger's first proposal.

**Cause.** It counted the outcast's opinion, and a tie expels.

**Fix.** A ledger that two or more know, and all of those have expelled, has no say.

**What is left.** If only the two that have expelled each other answer, both expulsions are drafted, and the proposal shows that. By reading, none is drafted while every ledger that has expelled a founder is down.

**Test.** `TestANewLedgerExpelsNobodyOnAnOutcastsWord`, and `tools/faults/first-proposal-expels-sound-founder.sh`.
