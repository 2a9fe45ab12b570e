# Signals ended a validator in ways that its unit does not restart

**Found by:** a model that read the code against its libraries.

**How it showed.** A validator died of SIGPIPE when its log's reader went. SIGHUP ended it with status 0, even under `nohup` (`nohup-ignored`), and did the same to
a gateway. Systemd takes both for a clean stop. A validator whose log was blocked had also been seen to ignore SIGTERM.

**Cause.** Go dies of a broken standard error, and listening for SIGHUP undoes `nohup`. A stopping validator waited for goroutines that were writing
to the log, and then wrote to it itself.

**Fix.** A validator ignores SIGHUP and SIGPIPE, and exits 15 s after SIGTERM whatever is blocked. Other commands leave SIGHUP ignored if they were
started that way.

**Tests.** `TestAValidatorOutlastsItsTerminalAndItsLogsReader`, `TestAValidatorWhoseLogIsBlockedStillStops` and `TestNohupProtectsACommand`.
