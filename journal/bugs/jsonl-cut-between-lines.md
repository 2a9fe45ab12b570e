# JSON Lines that were cut short were sent in part

**Found by.** A tester of e06120f6.

**How it showed.** 64 of 100 payments were sent, and `batch` exited with 0.

**Cause.** JSON Lines needed no figures.

**Fix.** They need `--rows` if any argument holds a number, in any notation that `--sum` can add up. The first fix missed text such as "12,50".
A file with no number is still sent in part: demanding the count of every file would stop every program that sends one.
Only a count can show a cut between lines. [That rule](../paths/rows-for-every-file.patch) is built, as a patch on deeee941, and not merged: each line that is sent is whole and true, and the rest can be sent under the same ids.

**Why no fix keeps those programs working.** The first 64 lines of a file of 100 are, byte for byte, a whole file of 64 calls. With the same flags and the same ledger, the command must treat the two alike,
so it sends both or neither. A closing line, or a count in the first, needs the program to change as much as the flag does. The state of the ledger cannot help at a first run. Looking whether the file
is still growing would catch only a writer that is alive, and not a copy that broke off.

**Cost.** Programs that send amounts must add `--rows`.

**Test.** `TestAFileThatIsCutAnywhereSendsNoOtherCalls` and `TestAFileMustHaveItsSendersFigures`. `TestJSONLinesWithNoNumbersAreNotSentInPart` shows the rest, and is expected to fail.
