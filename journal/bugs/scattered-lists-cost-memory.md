# A list that came in pieces took up to 30 times the usual memory

**Found by** the search for costly messages of `make soak`.

**How it showed.** A `Transfer` that began with one member of its oneof, and went on with another's list in hundreds of pieces, took 26 times the standard mix's
memory for its size. The limit is 20.

**Cause.** The decoder made room for long lists beforehand, but a oneof that changed its member threw that room away. The decoders of peers' messages and of
signed requests made no room at all, and the search did not try the first of those. A list of tiny elements took 27 times the memory there.

**Fix.** Every decoder in `internal/protocol/untrusted` now ends in one function. It puts each field that came in pieces in one piece, leaves out what a oneof has
replaced, and makes each long list once. The same encodings are accepted with the same values, so no block's result changes. The input now takes 7 times the memory.

**Test.** `TestNoListOfAnyMessageIsCostlyHoweverItIsCutUp` cuts up each list of numbers or strings of every message in eight ways. The search now also tries the peers' decoder.

**Cost.** A message with a list that is not packed, such as a posting in a statement, is copied once more when a client decodes it.

**Later** the search found a oneof's bytes given 30,000 times, at 21 times the CPU, since the library sets each by reflection. Only messages had been left out when they were replaced.
Now any single value is. `TestAValueThatIsReplacedIsNotDecoded` shows it.
