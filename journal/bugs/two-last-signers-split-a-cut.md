# Operators who completed a cut at the same time got different states

**Open in part. Found by** a tester of 356aa418.

**How it showed.** Four operators ran `recover --cut` at once on a file that lacked one signature. Each completed it with its own, and was told that it was done. No validator became ready,
and each blamed the release.

**Cause.** A cut's certificate goes into the seed and the state with its signatures. `recover` read the file before it checked the sources, and replaced it afterwards.

**Fix.** It signs the file as it is after that check, under a lock. So one operator completes it, and the others enter that. A validator that has entered the cut with other signatures is
refused, with the cause and the remedy.

**What is left.** Operators who complete different copies still get different states, and learn why only when one runs `recover` on another's copy. The same holds in a shared folder
that has no locks. The odd validators must then start with empty folders. A whole fix takes the seed from the header alone, and has a later block seal the cut's certificate, as one does
a handover's. That was not tried.

**Cost.** None to a running ledger.

**Tests.** `TestOperatorsWhoCompleteACutAtOnceEnterItWithTheSameSignatures`, and `TestAValidatorThatHasCompletedACopyOfACutIsToldSoAndCatchesUp`, of which a part is expected to fail.
