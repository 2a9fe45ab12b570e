# A half-sent file could not be finished after an upgrade

**Found** by a tester of 356aa418, with `upgrade-strands-half-sent-file.sh`. An upgrade changed the method of lines that had been paid. The next run blamed one of those, and sent none of the rest.

**Cause.** The check rehearsed lines whose ids had outcomes, and which could never run again.

**Fix.** If the check fails, it is repeated for only the lines that are open. If it still fails, the message says how many lines have been decided. A file that passes costs no more than before.

**Test.** `TestEveryRunOfAFileEnds`.
