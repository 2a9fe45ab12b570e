# Bugs in the CometBFT engine

| found by | bug | fix |
| --- | --- | --- |
| the conformance cases with two validators dead | The signer replaced a proposal's time, but CometBFT copies back only the signature, so each leader refused its own proposal. Six other votes hid it; with exactly five alive, no block was ever made. | The time is sent with the proposal. |
| the race detector | `VoteSet.List` is the one accessor that takes no lock, and answers to stalled peers called it while the state machine added votes. | Votes are read seat by seat. |
| flipping about 150 bits in each file of a log | Two flips in Pebble's options file gave an error that Pebble does not mark as corruption, so the validator would never have started again. | Any failure to open that is not the operating system's counts as damage, and the log is fetched again. |
| the runbook for a ledger that has lost most of its disks | A validator restored from another's backup resumed from that one's vote record, as if it had already voted, and the round stalled. | A record that ends with another seat's vote is ignored. |
| the same runbook, with four survivors and one empty disk | Survivors had kept the empty validator's old prevote and sent it back. Its new prevote was then a duplicate, and CometBFT counts prevotes only when one is added, so the fifth vote never precommitted. | A stalled instance that holds a quorum of prevotes is reopened from its record. |
| starting seven validators with calls already waiting | Each block reset the timer on which a starter repeats its question. One whose first question was lost followed the ledger for ever without becoming ready. | Blocks do not reset that timer until the validator has caught up. |
