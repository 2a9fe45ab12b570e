# Machines that were put back to before a cut ran on in the epoch that it had ended

**Found by** a tester of the fix for [machines that were put back](machines-put-back-with-marks.md).

**How it showed.** The backup had the cut and ten later payments, yet the first committed again. The only warning told the operator to move that backup away.

**Cause.** The shipper reported the cut, but validators checked it as a block's certificate, which it is not.

**Fix.** A cut that a majority of the present seats has signed, and that follows the ledger's own latest cut, holds every engine for as long as a backup shows it.
The warning now says that the machines may have been put back. To stop for good would be wrong for one machine that is put back alone, which takes a snapshot.
And a shipper that set its state aside could no longer tell the seats that start later.

**Cost.** A cut that was entered, shipped and then given up holds the ledger until that backup is moved away and its shipper restarted.

**Tests.** `TestALedgerThatIsPutBackPastACutMakesNoBlock` and `tools/faults/put-back-past-a-cut.sh`.
