# One call with clashing branches crashed every validator

**Found by** a tester of 356aa418.

**How it showed.** One branch of a call wrote a record. After a remote call, the parent and an unordered branch both read it. One thread
rejects that call as `failed`. Every validator that was using several threads panicked: "a claim was admitted, and got the verdict 7".

**Cause.** A trial's second claim on a key in the same mode was admitted at once, since the first had been judged. But whether a claim
follows the tree's touches of earlier blocks depends on the branch that makes it. The parent's read followed the write, and the branch's did not.

**Fix.** Every claim's place is checked. The shortcut skips only what depends on the key and the mode alone. No header changes.

**Cost.** One search of the tree's own holds for each repeated claim.

**Why no test saw it.** The random trees that compared threads were shallow, and their branches seldom met. A first version of the new search
also missed it in 21 seeds, since most of its trees clashed in their first block. It now writes early and reads late.

**Test.** `TestThreadsChangeNoResultOfBranchesThatClash` in `internal/ledger`. `TestBugsInTheChecksOfATrialOfBranchesAreCaught` plants the bug
again in every run, and demands that the search finds it.
