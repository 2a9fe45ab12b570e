# A Go contract dropped the stored fields that its type lacked

**Found by** the project's own list of known issues.

**How it showed.** A version whose type lacked a field read a record, changed something else and wrote it back. The field was gone for good.

**Cause.** `Get` ignores unknown fields, and `Put` wrote only what the type has.

**Fix.** From format 8 (`UnknownFieldsKept`), a run remembers which records it has read in part. A `Put` of the same key and type reads the record
again under its exclusive lock, and copies the unknown members into the new text, through structs and maps. An element of a list cannot be
told from its neighbours once it has changed, so a list whose elements have unknown members may only grow at its end. Refusing every such
write was simpler, but a version that has left out one field could then change no old record.

**Cost.** Nothing for a record that its type covers. Otherwise one more read, and a few passes over the text. A version that means to drop a
field must delete the record first.

**What is left.** A record that is copied to another key, and a type that reads itself, keep only what the type has.

**Test.** `TestARecordThatIsWrittenBackKeepsTheFieldsThatItsTypeLacks`.
