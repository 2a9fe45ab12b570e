# A later cut passed over receipts of rejections in silence

**Found by** a tester, in the fix of [receipts-bar-no-call](receipts-bar-no-call.md).

**How it showed.** A cut lost a withdrawal and a rejection. A second cut was given their receipts, `recover` said nothing of them, and both calls committed. So they did when the second cut superseded a rival that had barred them.

**Cause.** A receipt counted only if it was from above the rebuilt height, which a block that an earlier cut has lost need not be.

**Fix.** A receipt also counts if an earlier cut has lost its block, or if it follows a rival, by the rules that `verify` uses. A cut takes over the calls that a superseded rival bars.
`recover` refuses to enter a signed cut beside receipts that it does not bar, and says what to do. A call may have committed between the two cuts, so a barred call is `too_old` once its id may have been forgotten.

**Cost.** A quorum of retired keys from an epoch next to or after a cut can forge a receipt that bars an open draft.

**Tests.** `TestACutBarsTheCallsThatReceiptsShowRejected`, `TestABarredCallThatHasCommittedIsNeverCalledRejected` and `tools/faults/later-cut-ignores-receipts.sh`, also with `SUPERSEDE=1`.
