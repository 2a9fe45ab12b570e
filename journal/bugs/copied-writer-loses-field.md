# A record that wrote a copy of its struct lost a field

Found by a tester of 2df453c6.

**How it showed.** An account embedded a type that writes itself, and declared both JSON methods by way of `type plain Account`. A loan of 500 committed, and the debt then read 0.

**Cause.** The copy inherits the embedded method. A declared writer was not judged, and the read-back compared one text with another, while the field had never reached the text.

**Fix.** From format 6 a value fails the tree if a struct in it is written just as its embedded field is, and has another field that makes no difference to the text and is not restored by reading. That holds for records, events, arguments and results.

A tester of the fix got three more types past it. So the embedded field's text may now be in an envelope. Where it is the whole text, unexported fields count too, and so does a zero that is read as something else.

**Cost.** A field that is left out on purpose in that way needs the tag `json:"-"`. Only types that embed a writer are searched.

**Test.** `TestAWriterThatCopiesItsStructLosesNoField`.
