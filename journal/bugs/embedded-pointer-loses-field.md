# A record with an embedded pointer lost fields, or stopped its ledger

**Found by** a model that tested the clients, with `embedded-pointer-loses-field` and `embedded-pointer-stops-ledger`.

**How it showed.** A Go contract put a record that embedded a pointer to a struct with an `omitempty` field. The call committed without that field. With the
pointer last in the record, validators wrote different records and stopped. A `big.Int` in a map was stored as `{}`, and an array of one pointer in a map panicked.

**Cause.** The quick JSON library tests the wrong memory for a field that is promoted through a pointer, and has other faults with rare types. Our differential
tests used only types that are fit to be arguments. The new test found one more: a duration as a map's key was quoted twice, and could not be read.

**Fix.** For trees that begin in format 4, the quick library gets only types that are built of structs, slices, maps, pointers and plain scalars. Any other,
including one that holds an interface, is [walked by the reader's own list of fields](go-tag-with-symbol-loses-field.md). `encoding/json` would not do, since it also
writes `{}` for a `big.Int` in a map.

**Tests.** `delicate_test.go` in `contract`, which also checks that what was written right keeps its bytes.

**Costs and limits.** Those types are slower to write. Blocks of earlier formats must replay with the old library, so a contract whose records depended on stray
memory cannot be replayed through them, and needs a snapshot.
