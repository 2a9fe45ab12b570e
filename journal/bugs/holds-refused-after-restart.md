# Operators could not look at a ledger that had restarted without a quorum

**Found by** a model that followed the leads in storage and the operator's tools.

**How it showed.** Four validators with whole disks were restarted while three were down. `holds`, `in-doubt` and `export` were all refused.

**Cause.** A validator answered only once it had caught up, which needs five.

**Fix.** `Inspect`, `Holds` and `Export` are also answered by a validator that has [replayed its log](slow-start-exports-old-state.md), and has executed no block for 6 s. It then has what
it had before the restart, when it would have answered as a stalled one. `export` says on standard error if the state is old. `Fate` and history still
wait for a quorum.

**Test.** `TestValidatorsThatRestartWithoutAQuorumShowWhatTheyHad`, on both engines.
