# A full inbox kept a false certificate, and an honest leader proposed it

**Found by** reading `blockpath/receive.go`, and shown by a test of the package. It was not run on real processes. b4049aa6 has the same code.

**How it showed.** With a backlog of 8 MiB, a lying seat of the source sent the true batches under a true header with a false signature. A true delivery of later batches came in the same check.
The destination's leader then proposed the false certificate, for which a leader is barred from leading. No answer was wrong, since the ledger refuses such a delivery.

**Cause.** Only the last certificate of a stream is checked, as it vouches for all the batches before it. But each delivery entered the inbox with its own certificate, and relied on the next to replace it.
If the liar's filled the inbox, the true one was left out.

**Fix.** Every delivery of a check enters the inbox with the certificate that was checked, and with the digests that lead up to its head. So it does not matter which are left out, or why.
The inbox has the same bound, and no more certificates are checked.

**Test.** `TestAFullInboxHoldsNoCertificateThatWasNotChecked`.
