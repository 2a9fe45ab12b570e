# A keeper that had been down never finished

**Found by** a model that read the keeper's code, and confirmed by another on real processes.

**How it showed.** A keeper was killed, and all seven seats that it knew then changed hands. Once restarted, it still ran after two minutes, although every seat had
the history. Nothing was lost, but its operator was never told that the data could be deleted.

**Cause.** A keeper learns of handovers from the seats that it knows, or from a seat that asks it for history. The first had all gone, and no seat needed anything.

**Fix.** A seat shows the handovers to its former holders once two or fewer of the validators that they knew are left. The same keeper now finishes in 5 s.

**Test.** `TestAKeeperFinishesThoughEverySeatThatItKnewWasReplacedWhileItWasDown`.

**Cost.** A finished keeper cannot be told from one that is down, so a seat dials each such address every ten minutes for good, and more often in its first half hour.
