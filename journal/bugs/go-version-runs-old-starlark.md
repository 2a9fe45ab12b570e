# Activating a Go contract brought back a replaced Starlark version

**Found by** a model that tested the operator's tools.

**How it showed.** A ledger had run versions 1 and 2 of a Starlark contract. Its operators approved version 1 of a Go contract of that name, and calls then ran
the withdrawn Starlark source.

**Cause.** Only an activation with a source was checked against the numbers in use, and a stored source is preferred to a built-in program.

**Fix.** From format 4, the ledger refuses an activation with no source if a source is stored under its number. The Go contract needs a new number. There is no other cost.

**Test.** `TestABuiltInVersionCannotTakeTheNumberOfADeployedOne`.
