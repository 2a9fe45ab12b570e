# Calls that were refused at a cut committed

**Found by.** A tester of e06120f6.

**How it showed.** A busy Go client refused its held calls at a cut, then sent them, and panicked.

**Cause.** A flight that ended stayed in its lane's queue. A second submission of a call that had been sent was refused too.

**Fix.** Only a change of stage moves a flight into or out of a queue. At a cut, a second submission shares the first one's ending.

**Cost.** None.

**Test.** `TestACallThatIsRefusedAtACutIsNeverSent`.
