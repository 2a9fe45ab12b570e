# A deal whose branches clashed committed, if a writer was waiting

**Found by** a tester of 356aa418.

**How it showed.** One branch read and wrote a credit line, and an unordered branch checked it. On a quiet ledger the deal was rejected. Beside a
waiting writer of that record it committed, and left 500 drawn on a limit of 200.

**Cause.** The deal ran ahead of the writer on a guess. Later reads of the guess noted no touch, so the check of the branches' order missed them.

**Fix.** From format 8 [readers wait](../readers-wait.md). A ledger in format 7 has the bug until it switches, since its logs must replay.

**Cost.** That entry has it.

**Tests.** `TestBranchesThatClashAreRejectedBehindAWaitingWriter` and `TestASwitchRefusesTheGuessesThatAreUnderWay` in `internal/ledger`.
