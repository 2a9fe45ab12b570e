# Format 4 wrote some Go records that could not be read back

**Found by** a model that tested the ledger's rules and the upgrade. Our own [change of JSON library](embedded-pointer-loses-field.md) caused it, and was never released.

**How it showed.** A map whose key type had a `MarshalJSON` was stored under other keys, so a total came out wrong, and the record then named one key twice and stopped `export`.
A field with such a method that was tagged `string` lost its quotes, and could never be read again.

**Cause.** The new library calls `MarshalJSON` for keys and ignores that tag, and our reader does neither. The new test found a third case: the library preferred an `AppendText`
that a type had only from something that it embedded.

**Fix.** A type's own methods are now called as the reader expects. A record that names a field twice is not written, and one from an earlier format no longer stops `export`.

**Tests.** `own_methods_test.go` in `contract` compares format 4 with format 3 for each kind of method in each position, and `TestAValueThatNamesAFieldTwiceIsWrittenAsItIs` is in `internal/ops/jsonl`.

**Cost.** None was measured. An export with such an old record must be corrected before it can be a first state, and the error names its line.
