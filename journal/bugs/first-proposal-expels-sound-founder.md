# A new ledger expelled a sound founder on an outcast's word

**Found by** a tester of the [fix for expelled founders](new-ledger-trusts-expelled-founder.md), before its release.

**How it showed.** Two founders had expelled a third, which had expelled one of them. `propose` added both expulsions to a new ledger's first proposal.

**Cause.** It counted the outcast's opinion, and a tie expels. It also went by whichever ledgers answered, so it drafted no expulsion while all that had made one were down.

**Fix.** A ledger that two or more know, and all of those have expelled, has no say. Every other founder must answer. And no ledger is expelled only on the word of others that are expelled too.
Where that leaves the question open, `propose` drafts nothing and says why. Operators then begin with `propose expel`, and those that they name have no say.

**Cost.** A new ledger's first proposal waits for a founder that is down, or that does not answer the member who drafts it, unless it expels that founder. A later proposal can let it back.
It [does not wait](silent-founder-blocks-revocation.md) if the ledger deals with every founder already, and would expel none.

**What is left.** If no other ledger answers at all, the proposal expels nobody and `propose` says so. We tried refusing then too, and `TestALedgerJoinsAndValidatorsChangeUnderLoad` failed:
no founder answers `--validator`, so a new ledger's operators could not admit their first member.

**Tests.** `TestANewLedgerExpelsNobodyOnAnOutcastsWord`, `TestAFirstProposalGuessesNothingAboutFounders` and `tools/faults/first-proposal-expels-sound-founder.sh`.

**Later.** From format 7 a new ledger [trusts only the founders that it names](../reopening.md#founders). For one of format 6, `propose` now refuses when nobody answers, and advises the switch. `TestAFirstProposalThatNoFounderAnswersForTrustsNoOutcast`.
