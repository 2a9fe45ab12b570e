# Checks that had been loosened

A tester of e06120f6 found these by reading the commits since 397c831.

With any cut in a record, the judge of `tools/promises` returned before it looked for overdrafts and overdue holds. It went over the last state's keys only, and so missed a balance
that had vanished. It also took an outcome with no method from a ledger that was not the call's root.

It now checks all four. The parts of calls that the ledgers have in the end stand for the commits. A hold's two round trips count from when its ledger and its root have resumed,
since a cut may bring back a hold. This costs the product nothing. `TestPlantedLossesAreCaught` has a planted record for each.

## Still loose

- No seeded search recovers whole validators by a cut beside liars, and CI runs no scenario of `tools/promises` with a cut.
- The simulator passes a loan of age that is early, stale or from the wrong waiter, and excuses `CommitUnshown` with no switch of format.
- The fleet excuses any deposal across a change of size, and missing readings in the block that switches the format.
- The TypeScript tests of history do not follow a dry run.
