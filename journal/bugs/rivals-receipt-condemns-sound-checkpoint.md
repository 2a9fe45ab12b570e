# A receipt from after a rival cut made `recover` call a sound checkpoint forged

**Found by** reading `matchCertificate`, and shown by a test of the package. It was not run on real processes.

**How it showed.** The same keys had signed one height after each of two rival cuts. Given the rival's receipt, `recover` called the checkpoint of that height forged. It also took that receipt
as the certificate of a block from a log, which then seemed forged too. `--accept-damage` would have given up either.

**Cause.** The first certificate with sound signatures stood for its height, whichever cut it followed. Receipts come first.

**Fix.** A certificate that comes apart from its block counts only if it follows the ledger's own cut, and any that matches a checkpoint will do. `recover` still says that another block was certified,
since the receipt may be of the true history. It costs nothing.

**Test.** `TestARivalsReceiptCondemnsNoCheckpointAndNoBlock`.
