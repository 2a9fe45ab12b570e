# One spoilt header hid all of a leaver's stored history

**Found by** a tester of e06120f6.

**How it showed.** In a test, no key opened a leaver's first file. Its successor's history then began at block 291, and not at 8.

**Cause.** A changed byte in an encrypted object's header looks like another key, and only the first file was tried.

**Fix.** A validator's files are passed over together only if its last one does not open either.

**Cost.** One more download in an audit, for each validator whose key is lacking.

**Test.** `TestOneSegmentThatNoKeyOpensHidesNoOthers`.
