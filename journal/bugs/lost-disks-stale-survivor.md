# The runbook for lost disks stuck if a survivor had fallen behind

**Found by** a model that tested the operator's tools.

**How it showed.** Of three survivors, one had been down for longer than the block log reaches. No block was ever made.

**Cause.** Step 2 counted disks. A snapshot needs three seats that hold the same checkpoint, and only two did.

**Fix.** Step 2 counts the survivors whose verified backups reach the newest checkpoint, and otherwise restores the newest backup on the emptied
validators. The validators cannot do this by themselves: a snapshot on the word of two seats could be two liars'.

**Test.** `TestTheLostDisksRunbookAllowsForASurvivorThatHadFallenBehind`, in place of the script, which takes the old steps.
