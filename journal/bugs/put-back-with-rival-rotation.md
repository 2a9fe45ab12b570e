# No witness stops a ledger that was put back past a rotation, and has seated other keys

It is open. The scripts `put-back-with-rival-rotation` and `put-back-with-rival-rotation-and-peer` are expected to fail.

**How it shows.** A ledger with no backup rotates a seat, confirms calls, and is put back to before the rotation. Its operators rotate again, to other keys. `verify` then passes the lost
receipts, `health` passes, and a confirmed id commits again.

**Cause.** Both histories are in the same epoch, with different sets. The validators check a witness's certificate against their own set, and take it for a forgery. A client sends its
handovers only to a validator of an earlier epoch, and passes over a refusal.

**A possible fix,** which has not been tried. Show the handovers first: the lost one is signed by the shared epoch, and contradicts the archive. `verify` should fail if its certificate is refused.

Two smaller gaps were found with it. `export` shows no certificate (`put-back-answers-its-witness`). `recover --cut` asks for no `--keep` if the other history has only receipts above the
folders' last block (`FROM=receipts two-histories-in-other-sources`).
