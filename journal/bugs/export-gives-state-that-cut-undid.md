# `export` gave a state that an accepted cut had undone

**Found by** a tester of 2df453c6.

**How it showed.** A cut undid three payments. A validator that nobody could stop still had them. An auditor who had accepted the cut ran `export` while the others were down,
and got that validator's state, with exit code 0. An observer that could not follow the cut did the same under `--observer`.

**Cause.** An inspection is one validator's word and has no certificate, so nothing compared it with the cuts that the client had accepted.

**Fix.** A validator or observer that lacks the accepted cut counts as one that has not answered. That covers `export`, `holds`, `in-doubt`, the figures in `health`, the explorer, and the settings on which a proposal is built.

**Cost.** Those fail until a validator that has entered the cut is up. `validator verify-backup --export` still reads the state of one that has not.

**Tests.** `TestAValidatorThatLacksAnAcceptedCutIsNoWitness` and `tools/faults/export-gives-state-that-cut-undid.sh`.
