# Putting a version off counted as an upgrade, and a Starlark one could not be called off

**Found by** a model that tested the ledger's rules, with `postponed-version-rejects-drafts` and `starlark-version-cannot-be-called-off`. Both came from our own unreleased fixes.

**How it showed.** After a version was scheduled twice, or called off, drafts that named no version were rejected for good, though only one version had ever run.
Enacting the running Starlark version, which the changelog gave as the way to call another off, was refused.

**Cause.** The ledger counted each enactment that was no longer waiting as a version that had run, and activated the running version anew. It refused any source under a known number.

**Fix.** It remembers the activations that it cancels, and activates nothing for the running version. A running or waiting Starlark version may be named again with the same source.
The first attempt did so only for a call-off with no height, and a model that tested it found the rest, as `call-off-at-height-rejects-drafts`.

**Tests.** `TestAVersionThatIsPutOffOrCalledOffIsNoUpgrade` and `TestAStarlarkVersionCanBePutOffAndCalledOffButNotChanged` in `internal/ledger`.

**Limit.** A version that was called off before format 4 still counts, since nothing recorded that.
