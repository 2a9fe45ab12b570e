# `Put` altered values that write themselves

**Found by** a model that tested Go contracts, after [the fix for unreadable records](put-stores-unreadable-record.md).

**How it showed.** The call committed, and `Get` gave something else. A struct that embedded a `time.Time` lost the seconds of its offset, which moved the instant, and lost
every other field. A type whose own `MarshalJSON` passed a cut string or such a time to a library was altered too. The `json.Number` `"1 "` was read as `"1"`.

**Cause.** The search for inexact values stopped at any type with a method to write itself, and Go gives a struct the methods of what it embeds. JSON's grammar allows space after a number.

**Fix.** In format 4 these fail the tree with the cause `inexact`. Reflection cannot tell an inherited method from a declared one, so both checks go by what is written. A string or a time
within such a type counts if the text shows it in its altered form. A field counts as dropped if the struct is written exactly as the part that it embeds, with or without that field,
and reading the text does not bring it back. A struct that embeds two such types inherits neither method and was written without both, so it is refused too.

**Not a fault.** What a type's own method chooses to leave out or to round, such as the hour of a date, is the author's format. Refusing it would break sound programs.

**Tests.** `inherited_test.go` and `exact_test.go` in `contract`, and `tools/faults/put-stores-unreadable-record.sh`.

**Cost.** The exported fields of a value that writes itself are searched. A struct that embeds such a type beside other values is written up to three more times, and read once.
Plain records pay nothing.
