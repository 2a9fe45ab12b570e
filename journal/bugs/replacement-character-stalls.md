# Text with U+FFFD stalled a ledger

**Found by** a model that tested the ledger's rules. The search over arguments found it too, as an input at 23.6 times the standard mix's cost.

**How it showed.** A member posted notes of line breaks and one U+FFFD, and had a contract scan them. Another member's empty call waited for 3 s.

**Cause.** To tell a written U+FFFD from a lone surrogate, the reader ran a regular expression once for each escape, and nobody paid for that.

**Fix.** One pass over the string does the same. No result and no charge changes.

**Tests.** `scalar_test.go` in `contract` counts the allocations, and compares the new pass with the regular expression on 20,000 strings.
The script no longer gets past its set-up, since `batch` now refuses a bare U+FFFD as damage. `tools/faults/replacement-character-stalls.sh` replaces it,
with the same limit and the character written as `\ufffd`. At e5075f8 its slowest empty call took 4.0 s, and with the fix 0.7 s.
