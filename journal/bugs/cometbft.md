# Bugs in the CometBFT engine

| found by | bug | fix |
| --- | --- | --- |
| the conformance cases with two validators dead | The signer replaced a proposal's time, but CometBFT copies back only the signature, so each leader refused its own proposal. Six other votes hid it; with exactly five alive, no block was ever made. | The time is sent with the proposal. |
| the race detector | `VoteSet.List` is the one accessor that takes no lock, and answers to stalled peers called it while the state machine added votes. | Votes are read seat by seat. |
| flipping about 150 bits in each file of a log | Two flips in Pebble's options file gave an error that Pebble does not mark as corruption, so the validator would never have started again. | Any failure to open that is not the operating system's counts as damage, and the log is fetched again. |
| the runbook for a ledger that has lost most of its disks | A validator restored from another's backup resumed from that one's vote record, as if it had already voted, and the round stalled. | A record that ends with another seat's vote is ignored. |
| the same runbook, with four survivors and one empty disk | Survivors had kept the empty validator's old prevote and sent it back. Its new prevote was then a duplicate, and CometBFT counts prevotes only when one is added, so the fifth vote never precommitted. | A stalled instance that holds a quorum of prevotes is reopened from its record. |
| starting seven validators with calls already waiting | Each block reset the timer on which a starter repeats its question. One whose first question was lost followed the ledger for ever without becoming ready. | Blocks do not reset that timer until the validator has caught up. |
| a second reader | A starter proved the tip with four answers from one set, and a handover in the next block let the new set go on without any of the honest three. With no seat, four of seven were also too few. | It proves the tip again after such a handover, and needs five answers without a seat. |
| the same | Two liars and a lying guest could send a stalled validator to fetch a snapshot. Fetches were served without limit. | Only seats count, and serving is held to 100 MiB a second. |
| `lying-leaders:starve` | A validator that the leader showed no block waited 200 ms at every height, and asked the liars again after 7 s. | It fetches as soon as a peer votes at the next height, and a source rests for 100 times what it took for each block. |
| the independent check, with four disks lost and two hosts silent | **The ledger never started again.** The three survivors replayed until 64 blocks lacked certificates, and then waited inside a delivery for the signatures of the two empty validators. Those waited to be told that there were blocks to fetch, by the goroutine that was waiting. | The goroutine that serves fetches also tells a peer that is behind. The conformance suite has a delivery that waits. |
| reasoning from a fault in the state store | Pebble takes a damaged manifest for a torn one, and can drop a table. A decision could then be replayed with the payload of an earlier lock. | A replayed decision is checked like a fetched one. |
