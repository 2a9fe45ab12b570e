# A timer from format 7 that was set again after the switch hung its ledger

**Found by** a tester of 00b006be. No release had it.

**How it showed.** A cut lost a call of format 7 and its timer's firing. After the switch the member made the call again. When the timer fell
due, every validator spun inside one block, and a restart replayed into the same loop.

**Cause.** The timer kept its old id, which ends in a hash. That was read as its place, so the ledger went through some two billion places.

**Fix.** Only an id by place is noted as repeated, so a count is at most what one call has paid to set. The loops over places, a tree's events
and a port's suspects now count steps.

**Cost.** A few steps for each timer.

**Tests.** `TestALostTimerOfFormatSevenThatIsSetAgainAfterTheSwitchFiresOnce`, and `tools/faults/old-timer-set-again-hangs-ledger.sh`.
