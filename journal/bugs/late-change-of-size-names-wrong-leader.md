# A validator that was late for a change of size followed the wrong seat

**Found by** the simulator, in seeds 2944 and 4880 of `TestWholeValidatorsOfAnySize` at 2ec11019.

**How it showed.** The others gave the lead back to seat 0 after the proper wait. One validator had seen more removals of that seat than had happened,
so by its count an honest leader had been replaced too soon.

**Cause.** A change of size begins a term that names seat 0 of the new set. A validator that had yet to execute the change joined the others' wishes for
that term, which named another seat of its old set. It followed that seat until it caught up, and counted a removal, which doubles seat 0's next wait.

**Fix.** A wish that dates from a change of size counts as one for the present term, until the validator has reached that change.
The simulator had an excuse for terms that began in this way, which is deleted.

**Test.** `TestAReplicaThatLacksAChangeOfSizeKeepsItsLeader`.

**Cost.** None is known. No message changes.
