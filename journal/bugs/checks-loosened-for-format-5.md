# Checks that had been loosened

A tester of e06120f6 found these by reading the commits since 397c831.

With any cut in a record, the judge of `tools/promises` returned before it looked for overdrafts and overdue holds. It went over the last state's keys only, and so missed a balance
that had vanished. It also took an outcome with no method from a ledger that was not the call's root.

It now checks all four. The parts of calls that the ledgers have in the end stand for the commits. A hold's two round trips count from when its ledger and its root have resumed,
since a cut may bring back a hold. This costs the product nothing. `TestPlantedLossesAreCaught` has a planted record for each.

## The simulator

**Loans of age.** After each block it works out, from the ledger's waits and the contract's own record, the age that each tree may have borrowed: that of a tree which waits in that block for a balance that it has changed,
once it has been there for 500 ms or half of its time. A greater loan fails, and only such a loan excuses a wound. It catches a planted loan that is early, and one of an age that no waiter has.

**`CommitUnshown`.** It is excused only for a settlement that lacked the proof which its tree needs, or was written before its ledger checked evidence. We expected a switch to be its only cause.
But nearly every commit that the simulator settled lacked its proof, so hardly any was ever enacted. Half of them now have it, and a planted refusal of a proved commit is caught.

**A ledger that never switches.** Seed 592 had a call whose competing branches came by a ledger of format 4, so that it was [refused for ever](old-peer-lets-arrival-decide.md). The world's operators now do what that refusal asks,
and switch the ledger. The call must then end, and such a refusal of any other call fails the seed.

**TypeScript.** The tests of history follow a dry run again. What had failed was the test: a member's history rightly has the outcome of its own dry run.

## Still loose

- No seeded search recovers whole validators by a cut beside liars, and CI runs no scenario of `tools/promises` with a cut.
- The fleet excuses any deposal across a change of size, and missing readings in the block that switches the format.
