# The check of tenure, without its last two excuses

The simulator demands that an honest leader stays unless a machine or a link fails. It had two excuses that were wider than their reasons: any change of leader just after a handover, and any
while a founder said that it abstained. We removed both, and ran 1,000 seeds with liars and rotations and several hundred of each other kind. Three seeds failed.

| seed | cause | what we did |
| --- | --- | --- |
| 222, with rotations | If the first seat goes soon after it got the lead back, the turns go on from where they were. Newcomers had not seen that, and wished for seat 1, so the lead stopped there for 3 ms | A survey names that seat, and a newcomer takes the word of f + 1 |
| 325, with delegates | A founder that started 70 ms late abstained through all the slots that may be open. Beside two liars it was a third fault, and the leader was timed out | Nobody votes ahead before 12 blocks are final. So a starter that is shown no block, and fewer slots than that, abstains as in format 6 |
| 653, with rotations | The check was wrong. An election passed through the first seat in 3 ms, and the check doubled that seat's wait, which the engine rightly does not | With placed leaders, a term of the first seat that has no block and lasts under 50 ms is no removal |

Seeds 7201239 (sizes) and 7100553 (across a switch), which had needed the excuse for founders, pass without it. We did not find out whether they still take the same course.

A founder that starts after the first block still abstains in every open slot, as any restarted validator does.

The shorter abstention moved the tests of limping leaders onto a write that begins a log file. That takes three syncs, so a disk that goes from 0 to 50 ms at that very write outlasts the timeout, and the leader is
replaced. The code before did the same at 8 of 70 moments. Their disks now take 25 ms for the first 200 ms. That leaves 1 such moment in 28, so they still depend on when they begin.
