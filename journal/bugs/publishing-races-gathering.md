# Publishing a certificate raced with the gathering of its shares

**Found by** `make race`, before the release of the fix that brought it.

**Cause.** To see whether it had made a certificate itself, the block path read a field that only its background task may touch.

**Fix.** It keeps a flag of its own.

**Test.** `internal/validator` under the race detector.
