# Saved deals were never reported as applied after a jam

**Found by** a model that followed up earlier leads in the ledger's rules.

**How it showed.** Deals committed while a participant's stream to their root was jammed. Long after the heal, `status` still said that some ledgers might have yet to apply them.

**Cause and fix.** The acknowledgement of a commit is how its root learns that it is applied, and a jam dropped it.
See [dropped-ack-suspects-for-good](dropped-ack-suspects-for-good.md).

**Test.** `TestAJamForgetsNoAcknowledgement` in `internal/ledger` delivers two commits in two blocks while the stream is jammed. Unlike the script, it cannot pass by luck.
