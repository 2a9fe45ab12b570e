# A replaced version erased a field that its successor had committed

**Found by** a model that reproduced the known issues.

**How it showed.** A segment began on version 1 and waited. Version 2 committed `frozen: true`. The segment then read and wrote the record, and the field was gone.

**Cause.** `Put` writes only the fields of its own type, and a segment finishes on the version that it began with.

**Fix.** From format 4, the ledger compares a write by a replaced version with the record that it replaces. If any field would be lost, at any depth,
the tree is refused as `conflict`, and its retry runs on the new version. A deletion counts as losing every field, since it may be half of a move.
Refusing all writes by a replaced version was simpler, but would refuse nearly every tree that is in flight at an activation.

**Test.** `TestAReplacedVersionCannotDropAField` in `internal/ledger`.

The script keeps its field, but ends as a failed set-up: its version 2 has no `move` method, so the retry is rejected as `not_found`.
`tools/faults/old-version-put-drops-field.sh` replaces it. Its version 2 has that method, and the move must also commit once. It fails at e5075f8.

**Cost.** A tree that is in flight at an activation, and deletes a record or empties an optional field, is retried once. If it binds the old version, the retry is rejected.
