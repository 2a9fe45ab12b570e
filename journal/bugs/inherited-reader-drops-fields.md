# A struct that inherited `UnmarshalJSON` was read without its other fields

**Found by** a model that wrote and read back 35 unusual types on a devnet, after the rule for inherited writers had landed.

**How it showed.** `Money` has an `UnmarshalJSON` that refuses a negative amount, and `Invoice` embeds it beside a `Payee`. `Put` stored both fields. `Get` gave an empty payee with
no error, so the next `Put` erased it. Arguments and results lost it in the same way.

**Cause.** Go promotes the method, which fills only `Money`. Types were judged by their methods for writing, and reading a record back looked only for an error.

**Fix.** In format 5, a struct that is written field by field, inherits its `UnmarshalJSON` and has another field is never read. So it cannot be put either. It can still be an event.

**Test.** `TestAFieldThatAnInheritedReaderPassesOverIsNotLost` in `contract`.

**Limits.** Format 5 spares a struct that declares `MarshalJSON`, and [others beneath a type that reads itself](reader-passes-over-field.md).
A read rule is still given such a record from format 4 without those fields.
