# JSON Lines that were cut short were sent in part

**Found by.** A tester of e06120f6.

**How it showed.** 64 of 100 payments were sent, and `batch` exited with 0.

**Cause.** JSON Lines needed no figures.

**Fix.** Every file needs `--rows`, since only a count can show a cut between lines. The first fix asked for it only if some argument held a number, so as not to stop programs
that send other files. It missed text such as "12,50", and then a file of titles to release, which has no number at all.

**Why no fix keeps those programs working.** The first 64 lines of a file of 100 are, byte for byte, a whole file of 64 calls. With the same flags and the same ledger, the command must treat the two alike,
so it sends both or neither. A closing line, or a count in the first, needs the program to change as much as the flag does. The state of the ledger cannot help at a first run. Looking whether the file
is still growing would catch only a writer that is alive, and not a copy that broke off.

**Cost.** Programs must add `--rows`.

**Test.** `TestAFileThatIsCutAnywhereSendsNoOtherCalls` and `TestAFileMustHaveItsSendersFigures`. `TestJSONLinesWithNoNumbersAreNotSentInPart` and `tools/faults/cut-jsonl-is-sent-in-part.sh` have no numbers.
