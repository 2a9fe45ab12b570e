# Amounts with a decimal comma need no sum

**Not fixed.** Found by a tester of the fix for decimals.

**How it shows.** A CSV file with amounts such as `12,50` in a `:text` column is sent on `--rows` alone.

**Cause.** The command never guesses what a comma means, so it cannot add such cells up, and takes them for text. The count still catches a row of totals, or a file that was cut short.

**Test.** `tools/faults/comma-decimals-need-no-sum.sh`, which is expected to fail.
