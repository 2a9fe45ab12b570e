# Restarted validators climbed back to the term, one timeout at a time

**Found by:** a model that tested ordering, the block path and storage.

**How it showed.** Five validators crashed, and the leader stayed down. The ledger then stood for about 4 s for each term that it had ever had,
which was 225 s after 60 restarts of its leader.

**Cause.** The term was not on disk, so a restart began at term 0. The two survivors should have fallen back, but the last wish of a dead
seat was the third that held their term up. Two high wishes were too few for the others to join.

**Fix.** The vote record holds the term, and a restarted validator takes everyone to be in that term until they say otherwise. At a
timeout, a validator that hears four others forgets the wishes of the silent ones. That covers logs which have no term.

**Tests.** `TestLiarsCannotKeepRestartedValidatorsInAnEarlierTerm` and `TestTheDeadHoldUpNoTermThatTheLivingHaveLost` each fail without one
half. `TestAnyFiveMakeProgress` and `TestAnyFiveValidatorsMakeProgress` find the bug from random faults.

**Not chosen.** Forgetting a wish when its link breaks is not enough. A machine that loses power breaks no link, and two liars can hold
the survivors' term up as the dead seat did.

**Cost.** A ledger that restarts as a whole keeps its last leader, and seat 0 takes the lead back about 2 s later.
