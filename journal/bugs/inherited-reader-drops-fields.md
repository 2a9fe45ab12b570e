# A struct that inherited `UnmarshalJSON` was read without its other fields

**Found by** a model that wrote and read back 35 unusual types on a devnet, after the rule for inherited writers had landed.

**How it showed.** `Money` has an `UnmarshalJSON` that refuses a negative amount, and `Invoice` embeds it beside a `Payee`. `Put` stored both fields. `Get` gave an empty payee with
no error, so the next `Put` erased it. Arguments and results lost it in the same way.

**Cause.** Go promotes the method, which fills only `Money`. Types were judged by their methods for writing, and reading a record back looked only for an error.

**Fix.** In format 5, a struct that inherits its `UnmarshalJSON` or `UnmarshalText` and has another field is never read. So it cannot be put either. It can still be an event.
We first spared a struct that declares its method for writing, since its other fields may only steer that, as a precision does. But a nullable time was then read as not valid, and put back as null.

**Test.** `TestAFieldThatAnInheritedReaderPassesOverIsNotLost` in `contract`.

<<<<<<< main
**Limits.** Format 5 spares a struct that declares `MarshalJSON`, and [others beneath a type that reads itself](reader-passes-over-field.md).
A read rule is still given such a record from format 4 without those fields.
||||||| base
**Limits.** A struct that declares `MarshalJSON` and inherits `UnmarshalJSON` is not judged, since its other fields may only steer the writing, as a precision does.
A read rule is still given such a record from format 4 without those fields.
=======
**Limits.** A read rule is still given such a record from format 4 without those fields.
>>>>>>> theirs
