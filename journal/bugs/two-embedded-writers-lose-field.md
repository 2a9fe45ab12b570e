# A struct that embedded two writers lost their unexported fields

**Found by** a tester of e06120f6, as a lead.

**How it showed.** A price of EUR 500, whose own method wrote its unexported amount, was stored as `{"Cur":"EUR"}`.

**Cause.** A struct that embeds two types with the same method inherits neither, so it is written field by field. That counted as a loss only if one of them had no exported field at all.

**Fix.** From format 6, such a type is never written if either of the two has an unexported field.

**Cost.** A contract that writes such a struct fails until it names the embedded fields or declares the method, even if the field was only a cache.

**Test.** `TestAStructThatEmbedsTwoWritersLosesNothingThatEitherWrites` in `contract`.
