# A script about a stale survivor sometimes needed `--state`

**How it showed.** `tools/faults/lost-disks-stale-survivor.sh` passed in most runs. In the others, `recover` asked two operators which state to believe.

**Cause.** The script slept for 30 s, and took it that the two current survivors had by then pruned the blocks which the stale one lacks. A log is pruned in whole files, and only once the
checkpoints before them are no longer offered. If it had not been, the stale survivor's state was carried forward, three operators gave the newest, and the script passed without meeting its
case. If it had been, only two gave it, and they could be the two liars. `recover` was right to ask.

**Fix.** The script sends large calls until those files are gone. Only waiting was not enough: a log is pruned up to a checkpoint once enough bytes
have followed that, and a quick batch leaves no checkpoint in its middle. It demands that an operator with no data is asked, and then gives `--state` as the runbook says.
