# Two stale seats never caught up while a handover was certified and not yet sealed

**Found by** a model that recorded clients' requests under faults.

**How it showed.** Two seats were down until their next blocks were pruned. A newcomer crashed after asking for a third seat, and the old five certified the handover.
The leaver and two others stopped, and the newcomer and the first two started. Those two never asked for a snapshot, and nothing committed.

**Cause.** A laggard turns to a snapshot when three seats of its own set say that they have pruned, or when it hears of a later epoch. Only two of its set could say the first.
Validators showed only the handovers that were sealed in the log, and sealing this one needed the laggards.

A restart of all five cured it on Simplex and not on CometBFT. The code explains that: Simplex deletes only whole files of 16 MiB, and at a start it
finds again the pruned blocks that are still in one. CometBFT deletes them at once.

**Fix.** A validator also shows a handover whose certificate it has published. That is nothing that a liar could not already show, and a leaver still waits for the seal
before it erases its keys. Links that were made earlier are made again, as in [restart-hides-handover-from-laggard](restart-hides-handover-from-laggard.md).

**Test.** `TestFiveOfTheNewSetSealACertifiedHandover`, when two need a snapshot.
