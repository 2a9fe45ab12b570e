# One id paid twice, on two root ledgers

**Found by** a model that tested the clients.

**How it showed.** `INV-1` committed by `cash/bank.transfer` and again by `fx/desk.remit`. A batch with both lines passed its check.

**Cause.** Each root remembers only its own ids, and `batch` compared ids for each ledger too. The manual did not state the scope.

**Fix.** `batch` refuses one submitter's id for two calls, whatever their roots. For separate calls no fix is possible without giving up independence: a root would
have to ask every other ledger before each call, and stop while any was down. The manual now says that an id is for one root.

**Test.** `TestAnIDIsOneCallWhateverItsRoot` in `internal/ops/batch`.
