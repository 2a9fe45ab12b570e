# With a public key, a backup did not stop a ledger that was put back to just before a cut

**Found by** a tester of [an earlier fix](public-key-misses-put-back-past-handover.md).

**How it showed.** The shipper had only a public key. Images were taken, a cut was signed, and payments were confirmed. Every machine was put back to the images, and a payment committed twice.

**Cause.** The images had the old epoch's last tip. Only the cut showed the put-back, and it was only in checkpoints, which a public key does not open.

**Fix.** Once a cut is on a validator's disk, its shipper writes it to `tip/`, before its next tip. At a start, a cut that ends the validator's epoch is the backup's answer. If that object is damaged, the others answer as before.

**Cost.** One object for each cut. Whoever has the public key and the storage can read the cut, as they can the tips.

**Tests.** `TestACutAnswersAShipperWithAPublicKeyThatIsPutBackToJustBeforeIt`, and `tools/faults/public-key-misses-put-back-to-a-cut.sh`.
