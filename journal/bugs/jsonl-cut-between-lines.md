# JSON Lines that were cut short were sent in part

**Found by.** A tester of e06120f6.

**How it showed.** 64 of 100 payments were sent, and `batch` exited with 0.

**Cause.** JSON Lines needed no figures.

**Fix.** They need `--rows` if any argument holds a number. A file with no number is still sent in part: demanding the count of every file would stop every program that sends one.
Only a count can show a cut between lines. [That rule](../paths/rows-for-every-file.patch) is built, as a patch on 7aad3793, and not merged: each line that is sent is whole and true, and the rest can be sent under the same ids.

**Cost.** Programs that send amounts must add `--rows`.

**Test.** `TestAFileThatIsCutAnywhereSendsNoOtherCalls`. `TestJSONLinesWithNoNumbersAreNotSentInPart` shows the rest, and is expected to fail.
