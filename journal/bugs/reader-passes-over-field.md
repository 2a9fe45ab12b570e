# A record lost a field to an inherited method for reading

**Found by** a tester of e06120f6, on a devnet.

**How it showed.** A loan was stored with a debt of 500. A call that changed only its name committed a debt of 0. Arguments and results lost the field too.

**Cause.** Format 5 judged [an inherited reader](inherited-reader-drops-fields.md) by the type alone. It did not look beneath a type that reads itself, spared a type that writes itself, and
ignored `UnmarshalText`. It also trusted a declared method, although the usual `type plain T` inside one still inherits the embedded struct's method.

**Fix.** From format 6, a record must read back as it was written.

- `Put` writes, reads and writes again, and fails if anything of the first text is missing or changed. This catches any faulty reader.
- A struct that inherits either method beside other fields is never read, however it is written.
- Beneath a type's own method, the value is compared with its text. A field beside an embedded reader fails the read if it lacks its data, and the method gives the same for spoiled data. This covers arguments, results and
  records that were stored before the switch.

| option | why not |
| --- | --- |
| only the check in `Put` | a stored debt of 500 is read as 0, and 0 reads back well |
| demand equal bytes | a struct in an `any` comes back as a map in another order, and a reader may fill in defaults |
| compare by writing again in `Get` | a new version may drop fields or convert them, as the manual allows |
| judge every type beneath a reader | it would refuse an outer method that reads the inner struct correctly |

A second tester broke our first form, which took any empty field with data for lost. That missed a field with a default and a name in another case, and refused a sound record that
stores an empty currency as `USD`. It also told `null` from `{}`, so a reader that makes a nil map empty failed every `Put`.

**Cost.** A record with methods of its own, an interface or an array is encoded once more at each `Put`. A text whose type embeds a reader is parsed several times. A reader that normalises a
value, as to upper case, now needs the contract to do that before `Put`.

**Limit.** A read rule does not know its ledger's format, so it is still given such a record from before the switch without the field.

**Tests.** `TestNoMethodForReadingLosesAFieldUnnoticed` and `TestARecordThatReadsBackAsAnotherIsNotWritten` in `contract`. Each also shows the loss in format 5.
