# `Put` stored a record that could not be read again

**Found by** a model that tested the ledger's rules, with a time in the year 10000 and with map keys that were not UTF-8. Fixing it showed the other cases.

**How it showed.** The call committed, and every later `Get` of the record failed. A `json.Number` such as `1,5` was stored as malformed JSON. A string that had been
cut within a character was read as another, and so was a time whose offset had seconds. Events, arguments and results were written in the same way.

**Cause.** The JSON library writes these values without an error, and the reader is strict.

**Fix.** For trees that begin in format 4, such a value fails the tree with the cause `inexact`, wherever a method hands it over. A value is searched only if its type can hold a time,
a number, an interface or methods of its own, or if its text has the escape that stands for a bad byte. A record with an interface or such methods is also read back, and
fails with `unreadable_record` if `Get` would. Starlark already refused text that is not UTF-8, and has none of the other types.

**Tests.** `exact_test.go` in `contract`, and `tools/faults/put-stores-unreadable-record.sh`.

**Costs and limits.** In `BenchmarkPut`, a record of strings, integers and lists costs a search of its text, which is lost in the noise. One with a time takes about 1 µs in place of 0.4 µs,
and one with a `big.Int`, which is read back, about 4.5 µs in place of 1.6 µs.
A type that has a method to write itself but none to read that can no longer be put as that type. What a type's own methods choose to leave out is not noticed.
[More cases](put-alters-self-writing-values.md) were found later.
