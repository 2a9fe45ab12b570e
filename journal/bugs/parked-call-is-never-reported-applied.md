# A call that had committed was never reported as applied

**Found by** a run on seven machines with a site lost and two machines sick, at 29f7ad82. Five of 600,000 deals committed in one block, and their
clients then waited for 90 s, until the run was ended. A second run had 350 such deals. Neither was audited.

**Cause,** found by reading. A call was slow at one validator, so the client sent it to another, which was busy. The client parked it until its
lane had room. The first validator then showed the commit. That took the call out of the lane's queue, but the courier still had it as parked,
and never sent it again. If the word that it was applied did not come by itself, nobody asked for it.

**Fix.** A certified answer ends the parking. The TypeScript SDK parks nothing.

**Test.** `TestAParkedErrandThatIsAnsweredIsSentAgain`. Three more such runs with the fix, under worse overloads, left no deal waiting.
