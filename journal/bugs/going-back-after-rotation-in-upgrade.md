# Going back from an upgrade was not safe if a rotation was waiting

**Found by** a model that tested the operator's tools.

**How it showed.** A newcomer took its seat during an upgrade, and the consortium then went back to its copies. The leaver had erased its keys, and could not start.
A network folder had learnt a handover that no longer existed, and refused that epoch's history and receipts.

**Cause.** The upgrade's steps overlooked a waiting rotation, whose effects lie outside the `data` folders that are copied.

**Fix.** The first step now finishes or calls off any rotation, and the way back says when to delete `checkpoint.json`. The earlier release is the one that runs
until the stop, so this release cannot enforce that step.

**Test.** None in the repository. The tester's script passes when the seat changes hands before the stop.
