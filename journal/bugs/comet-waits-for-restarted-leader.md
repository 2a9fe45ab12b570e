# A CometBFT ledger waited for a leader that was restarting

**Found by** `tools/upgrade.sh` at 3,000 deals a second.

**How it showed.** Deals paused for up to 3.7 s during a rolling upgrade. Nothing was lost.

**Cause.** Followers waited for the leader's proposal although its link had broken, and the leader proposed nothing until it had replayed its log.

**Fix.** They no longer wait, and a restarted leader steps aside before it replays. See [Rolling upgrades](../rolling-upgrades.md#pauses-on-cometbft).

**Tests.** `TestALeaderWhoseLinkHasBrokenIsNotWaitedFor`, `TestAWaitEndsWhenTheLeadersLinkBreaks` and `TestARestartedLeaderStepsAsideOnceBeforeItHasReplayed`.
