# A copier kept a liar's signatures on the blocks that a cut stands in for

**Found by** reading `archive/judge.go`, and shown by a test of the package. It was not run on real processes.

**How it showed.** A liar lent true blocks with made-up signatures, and the copier stored and served those. That worked for the cut's own block, those that it lists, and any below a full list.
No answer was wrong, since both SDKs pass over the signatures of such blocks. But `recover` compares the cut's own certificate with the handover, and would call that validator's history forged.

**Cause.** The copier checked the header against the cut, and kept the rest of the certificate unread.

**Fix.** It keeps the header alone, or for the cut's block the certificate that it has in its own state. It costs nothing.

**What is left.** Below a full list, a liar can withhold a true signature, since an honest validator may lack it too. The anchor stands in for it.

**Test.** `TestNoFalseSignatureIsCopiedWithABlockThatACutStandsInFor`.
