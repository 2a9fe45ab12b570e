# A statement that met a cut told its reader to resume too late

**Found by** a tester of 2ec11019. e06120f6 has it too.

**How it showed.** A reader was at block 31, and a cut kept 50. It was told to resume at 51, did so, and booked 3,609 of 8,001 payments.

**Cause.** What was lost was the statement's head, or its end. The error about that place was passed on as if it were about the reader's.

**Fix.** In both SDKs, a statement never says to resume beyond the start of the block that it has reached.

**Cost.** None.

**Tests.** `TestAStatementNeverSaysToResumeBeyondItsReader`, `cut.test.ts`, and `tools/faults/statement-resumes-past-its-reader.sh`.
