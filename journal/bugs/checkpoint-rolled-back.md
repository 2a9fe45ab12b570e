# A gateway rolled the checkpoint back

**Found by** a model that tested the clients.

**How it showed.** A gateway that did not use a ledger wrote that ledger's first validators over seven saved handovers. The member lost the ledger, and trusted retired keys again.

**Cause.** Each command wrote its own view over the file.

**Fix.** Under a lock on the folder, the file is read again and only added to. The `checkpoint` command also exited with 0 when it had reached no validator. It now
tries until its timeout, and exits with 4 unless three validators of each ledger are in the epoch that it has saved.

**Test.** `TestCommandsDoNotUndoEachOthersCheckpoints` in `internal/ops/config`, and `testSilenceIsNoVerdict` in `cli`.
