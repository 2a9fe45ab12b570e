# `Put` refused some sound types that write themselves

**Found by** a model that tested the check of such types, which had caused it.

**How it showed.** A hash that is held as raw bytes and written as hex was rejected as `inexact` if another field had the text `\ufffd`. A struct that embeds a time beside a
precision, and has its own `MarshalJSON`, was rejected only at whole seconds. Nothing was lost.

**Cause.** The search for an altered string looked through the whole record's text. And reflection cannot tell an inherited method from a declared one, so a method is taken for
inherited when it writes just what the embedded type would.

**Fix.** What the search finds must also be in the value's own text.

**Tests.** `TestATypeIsNotBlamedForTheTextBesideIt` in `contract`.

**Cost.** A value that looks altered is written once more.

**The second case** ends in format 5, which [judges the type](../whole-answers.md#put) and can tell a declared method from an inherited one. That also refuses
`type Date time.Time`, which was stored as `{}`. The tests are `TestATypeWhoseOwnMethodRoundsATimeIsAlwaysWritten` and `TestALossyTypeIsRefusedWhateverItHolds`.
