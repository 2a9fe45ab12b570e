# `export` gave the state of a validator that was behind

**Found by** a model that followed a tester's leads.

**How it showed.** Three validators answered, at the heights 900, 10 and 900. `export` took the state of block 10, and exited with 0.

**Cause.** It passed over the two highest, since they may lie, and took whoever was left, however few had answered.

**Fix.** A quorum must answer, and `export` takes a validator that is at least as far on as a quorum is. Every quorum has an honest signer of the newest certificate,
so that validator has every block which was certified when the command began. An observer must reach the same height.

Taking the highest would let any liar write every export. A certified answer would give a height too, but only a member can ask for one, and operators export as well.

**Cost.** `export` fails on a ledger that has no quorum, where `validator verify-backup --export` still works. It waits 2 s for a validator that hangs.
`holds` and `in-doubt` are for looking at such a ledger, so they still take what they can get.

**Tests.** `TestNeitherALaggardNorABoasterIsTakenForCurrent` and `TestAnExportFailsUnlessAQuorumShowsThatItIsCurrent`.
