# A leader forgot its own switch of format, and wasted a block

**Found by** the simulator, which we first taught to excuse it. Without that excuse, seeds 164 and 453 of `TestWholeValidatorsAcrossASwitch` fail.

**How it showed.** A leader proposed a switch, and then another block in the old format, which was skipped. Its inputs were ordered later, and nothing was lost.

**Cause.** A leader proposes nothing behind a switch that is among its proposals. But it forgets all of those when one seems lost: when it is overdue, or an empty block has taken its place.

**Fix.** It keeps the heights of its switches apart, and proposes nothing above one until it has executed that height. A switch that is really lost holds nothing up, since the engine asks for its height again.
The excuse is deleted, so the check is again that of 397c831.

**Cost and limits.** A leader may wait a block longer, once for each switch. A new leader still cannot know what the last one has left under way. The simulator counts such a block as it does any other.

**Tests.** `TestALeaderThatOffersItsInputsAgainStillWaitsForItsSwitch` has both causes. `TestNoBlockIsWastedBehindALeadersOwnSwitch` is seed 164.
