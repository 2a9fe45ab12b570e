# Amounts with a comma needed no sum

**Found by** a tester of the fix for decimals.

**How it showed.** A CSV file with amounts such as `12,50` in a `:text` column was sent on `--rows` alone.

**Cause.** The command never guesses what a comma means, so it did not add such cells up, and took them for text.

**Fix.** A column counts as numbers if all its cells can be read with a decimal point, or all with a decimal comma, and with any grouping of digits. If both fit, as with `1,250`, the stated sum decides.
The cells are still sent as they are written. One with a currency sign is still text.

**Cost.** Such files need `--sum`.

**Tests.** `TestAFileMustHaveItsSendersFigures` and `tools/faults/comma-decimals-need-no-sum.sh`.
