# The test of the operating manual sometimes failed

**Found by** the model that switched on format 4, once, on a loaded machine.

**How it showed.** `TestOperating` said that the replaced validator still had its key.

**Cause.** The test was wrong. A leaver erases its keys once a poll, every 500 ms, shows the handover on three seats' disks. The test stopped it as soon as the manual's last command
had returned, and no command waits for that.

**Fix.** The test waits up to a minute for the key to go before it stops the validators, and then checks as before.
