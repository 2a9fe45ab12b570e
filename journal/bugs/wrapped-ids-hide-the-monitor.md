# The wrong thread was taken for the runtime's monitor

**Found by** CI on a crowded machine, where `TestOnlyTheRuntimesMonitorGetsTheSlack` failed once.

**How it showed.** The thread that was to be the monitor waited on `runtime.newmHandoff`, so it was the template thread. In a validator, another
thread would have had its timers fire 4 ms late.

**Cause.** The monitor was taken to be the thread with the lowest id. Ids begin again at 32,768, and had done so just after the monitor started.

**Fix.** Take the second entry of `/proc/self/task`, which Linux lists in the order of starting.

**Test.** `tools/faults/wrapped-ids-hide-the-monitor.sh` runs `TestTheMonitorIsTheThreadWithTheNextID` just below the limit. That needs root, so CI
runs the test only with whatever ids it gets. The first test usually passed with the wrong thread, since idle threads sleep in the same way.
