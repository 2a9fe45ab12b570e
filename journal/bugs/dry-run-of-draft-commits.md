# A dry run of a draft committed

**Found by** a tester of 2df453c6.

**How it showed.** In Go, `Call{Draft: d, DryRun: true}` signed the real call, and paid.

**Cause.** Every term beside a draft was dropped in silence. TypeScript likewise dropped `dryRun` among the options of `call` or `submit`.

**Fix.** A term that differs from the draft's fails as invalid. The gateway and the commands already refuse unknown fields, parameters and flags.

**Cost.** A program that left other terms beside a draft must take them out.

**Test.** `TestNoTermIsDroppedBesideADraft`, `absence.test.ts`, and `tools/faults/dry-run-of-draft-commits.sh`.
