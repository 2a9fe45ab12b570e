# A kept key can complete an abandoned block, and stop a sound ledger

**Open. Found by** reading the rule for [certificates of earlier epochs](../witnesses.md).

**How it shows.** Two honest seats anticipate a block that is then abandoned. Two liars keep those shares. After a rotation they get the leaver's key,
which makes five. Four of the signers still have seats, so each validator that is shown the certificate stops as if its ledger had been put back.
A handover is never anticipated, so it cannot be forged in this way.

**Cause.** `View.PastCertifiers` takes f + 1 seated signers to mean that an honest seat has signed a final block. An anticipated share looks the same.

**Why it is open.** Asking for 2f + 1 seated signers would refuse a lost block as soon as one of its signers had left.

**Test.** `TestAKeptKeyCannotCompleteAnAbandonedBlockAndStopAValidator` is expected to fail. It makes the honest shares itself, and abandons no real block.
