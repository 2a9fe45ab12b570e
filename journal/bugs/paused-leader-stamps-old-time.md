# A leader that had been paused made a block in the past

**Found by** a model that checked a record of real processes.

**How it showed.** A leader was paused for 2.6 s. Its first block afterwards had a time 2.6 s before three of its calls were sent. So a call that had just expired could have run.

**Cause.** A clock reading counted as fresh if it had been *read* lately. Those that had queued in the sockets during the pause were all read on waking.

**Fix.** A reading is passed over if it is a second further behind the validator's clock than that seat's last one was. If that lasts for 250 ms, a clock has been set or a link has slowed, and readings count again.
Comparing readings with the leader's clock alone would have stopped a leader whose own clock is wrong.

**Test.** `TestReadingsThatHaveWaitedForAPausedLeaderDoNotSetTheTime` in `internal/validator/blockpath`.

**Cost.** After a clock is set by over a second, its readings are passed over for 250 ms.
