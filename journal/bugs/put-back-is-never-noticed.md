# A ledger with no backup was put back, and nobody noticed

**Found by** a tester of b4049aa6.

**How it showed.** Five confirmed payments were gone, and the member who had made them had the first commit again. A deal with a peer, `health`, and `verify` of all the receipts passed.

**Cause.** A peer held certificates only of blocks that had sent it a batch, and clients showed none.

**Fix.** Clients and `verify` show their certificates, and two peers get one of every outcome. See [witnesses](../witnesses.md).

**Tests.** `TestAMemberStopsALedgerThatIsPutBackWithItsMarks`, `TestAPeerStopsALedgerThatHasLostOnlyItsOwnCalls`, `TestReceiptsShowThatALedgerHasBeenPutBack`, and `tools/faults/member-stops-put-back.sh`.
