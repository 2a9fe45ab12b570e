# A CSV file of decimal amounts was sent with no sum

**Found by** a tester of e06120f6.

**How it showed.** Its amounts were `:text`, as decimals must be, and `--rows` alone passed it.

**Cause.** Digits in quotes counted as a number only if `--sum` named them.

**Fix.** A column counts as numbers if it holds nothing else, and some have a point. Codes made only of digits still do not.

**Cost.** Such files need `--sum`.

**Test.** `TestAFileMustHaveItsSendersFigures`.
