# Two tests counted on a seat that no quorum needed

**Found by** a model that read the tests, and then ran them with one seat that was slow to start and to write checkpoints.

**How it showed.** `TestASurvivorLearnsOfACutFromValidatorsThatWereStillStarting` failed with "no source has a sound checkpoint".
`TestEmptiedValidatorsAndLaggardsDoNotWaitForEachOtherInSilence/1` gave up waiting for its ledger, which rightly asked for `recover`.

**Cause.** A call commits once five of seven seats have it. The first test then copied the folder of a seat that had not started. In the second, a seat that was to keep the state became a second laggard.

**Fix.** The first waits until every seat has a checkpoint, and until the survivor is ready. The second stops its spare seat early, so that every block needs those that keep the state.

**Cost.** A few seconds of the first test. No assertion has changed.
