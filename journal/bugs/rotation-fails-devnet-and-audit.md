# `devnet rotate` failed after a restart, and the audit during a rotation

**Found by** a model that reviewed runs which had failed and been passed over.

**How it showed.** `devnet rotate` straight after `kill all` and `recover` failed in 4 of 10 tries, on e5075f8 as well, and the driver of `tools/promises` had been made to wait.
Two runs of `bench` with rotations from outside failed their audit, which could not read a validator of `cash`.

**Cause.** Both asked once. The devnet asked for the next proposal's number while no validator had loaded its state. The audit read the seven validators that it knew,
though a seat could change hands after the network had come to rest, and a newcomer could still be catching up. Neither gave a wrong answer.

**Fix.** The devnet waits up to a minute for the ledger, and the driver's wait is gone. The audit follows the handovers and reads the state again, for up to two minutes.
It still needs all seven to agree.

**Test.** `TestTheStateIsReadAfterARestartAndARotation` in `cmd/calltree`, which failed without each half.
