# `enact` of an old proposal read as if it had just taken effect

Found by a tester of e06120f6.

**How it showed.** An observer was admitted and dismissed. `enact` of the admission then said "has enacted", and changed nothing.

**Cause.** A ledger repeats its first answer byte for byte.

**Fix.** `enact` first asks the validators whether they have judged the proposal. If f + 1 have, it says that this is a repeat, and `--json` has `repeated`.
A flag in the certified answer would have changed headers, and so helped only format 6.

**Cost.** One round trip for each proposal. Validators of an earlier release do not say, and the line is then as before.

**Test.** `TestGoverningInBulk`.
