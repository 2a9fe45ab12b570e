# A replaced version shortened a record that its successor had lengthened

**Found by** a model that read [the last fix of this kind](old-version-put-drops-field.md).

**How it showed.** A segment began on version 1 and waited. Version 2 committed `["bob", true]`. The segment then wrote `["eve"]`, and the second element was gone.

**Cause.** The comparison looked for lost fields inside a list's elements, but did not count the elements themselves.

**Fix.** Each place in a list counts as a field, so the tree is refused as `conflict`, and its retry runs on the new version. On validator processes the record then ended as `["eve", true]`.

**Test.** `TestAReplacedVersionCannotDropAField` in `internal/ledger`. Its case that must commit had shortened a list, and now lengthens it.
Two more such cases keep a list's length.

**Cost and limits.** A tree that is in flight at an activation, and removes an element from a list, is retried once. The ledger cannot see structure inside a string or a number.
