# Ledgers that were cut together stayed closed after the runbook's last step

**Found by** a model that read `propose cut`.

**How it showed.** A later ledger was cut together with a founder. Both stayed closed until `propose cut` was run, approved and enacted a second time.

**Cause.** A cut had to be a proposal's only change. So a ledger that had a registration to repeat, or a stranger to name, did that in place of accepting its peer's cut.
And `propose cut` did not see a lost registration at all once the peer's streams had restarted.

**Fix.** In format 6, a proposal can accept cuts along with registrations and reconciliations. They still take effect together or not at all. A ledger also shows whether it had heard a peer before the restart.

**Cost.** None.

**Tests.** `TestOneProposalOpensEachOfTwoLedgersThatAreCutTogether` and `tools/faults/two-cuts-need-second-round.sh`.
