# `--keep` gives up a call with no cut, if the other history has had one

**Found by** the search of disasters, with seed 953.

**How it shows.** A ledger confirms a call, and is cut. Its machines are then put back to before that call, and go on to replace a validator. `recover` lists two histories. If the operators keep the folders', it asks
for no cut, although the call is given up. No cut then names its receipt as lost, and no member has anything to accept.

**Cause.** A source that follows an unknown cut counts as a rival, and a rival may be left out without a cut. That is right only if the kept history has a cut of its own there, or has
every block that the other cut has kept.

**Fix.** A history is a mere rival only if the kept one has entered a cut of which the other's latest cut knew nothing. Leaving out any other needs a cut, as any fork does.
The first fix asked only whether the kept history had had a cut, which missed an older one that both share: on real validators, `recover` then called the folders intact.

**Tests.** `TestOnlyACutGivesUpACallFromBeforeAnotherHistorysCut` and `TestOnlyAHistoryWithACutOfItsOwnHasAMereRival`.
