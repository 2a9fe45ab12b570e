# `sign` on a symbolic link left the draft unsigned

**Found by** a model that tested the clients.

**How it showed.** `sign` exited with 0, and had replaced the link with a signed copy. The shared draft could not be submitted.

**Cause.** A file is replaced by renaming a new one over its path. Proposals and checkpoints are written in the same way.

**Fix.** `durable.Replace` follows links, and the lock is on the folder of the file itself.

**Test.** `TestFilesThatPassBetweenParties` in `cli`.
