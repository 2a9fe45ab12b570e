# Once a ledger was gone, a new mirror never got records or balances

**Found by** a tester of f8f3e02b, who stopped a ledger for good and had the other expel it. A new mirror stored deals and nothing else, and `--once` never ended. Neither said why.

**Cause.** A mirror listed the state, and called itself up to date, only when it had caught up with every ledger. Only the holding back of deals looked at expulsions.

**Fix.** A ledger that is behind and gives no block for 5 s is named. If all the others have expelled it, the mirror goes on without it, and deals that may have a part there
are in `splits`. The mirror asks the others for their newest block to learn that. Reading on to the expulsion would not do, since a thousand blocks that wait for the lost ledger stop the reading.
An expelled ledger that still answers is read as before.

**Cost.** Such a mirror starts 5 s late. While it waits for a ledger, it asks for one more page of changes each second.

**Test.** `TestOutsideANewMirrorGoesOnWithoutALedgerThatIsGone`, `TestOutsideAMirrorNamesTheLedgerThatItWaitsFor`, and `tools/faults/gone-ledger-keeps-new-mirror-empty.sh`.
