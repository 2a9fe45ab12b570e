# Bugs in the Simplex engine

None of these could fork a ledger. Each has a test now.

| what went wrong | how it was found | the fix |
| --- | --- | --- |
| A ledger stopped for good. Two leaders had split the votes of one slot, and each complaint from the application changed the leader and restarted the timer before it could skip that slot | the simulator, at seed 31 of its first run. The conformance suite's censoring leader hung on the same run | complaints about a leader that is too new to have a record are left to the timer |
| A validator whose disk had failed asked for the same block for ever. A failed write was reported by the next sync, and one that is catching up does not sync | the simulator, at seed 29 of its first run | every step checks the log's error |
| A starter never counted as caught up, and so never voted. It had lost some answers to its first nudge, and each finalization restarted the timer that would have repeated it | real processes, in about half of the runs of the operator's runbook. The simulator reported every lost message as a reconnection, and stopped the load before it demanded progress | progress does not restart that timer. The simulator now loses messages silently too, and demands catching up under load |
| An idle ledger on slow links made empty blocks for ever. A nudge about a block in flight made the leader add another, which was then in flight in its turn | the simulator's check for silence, at seed 956 | a nudge demands only the slot that it names. Only the leader's own timer, counted from the notarization, adds a child |
| The same, by another road: a validator that skips a slot did not time it, so it never learned that the links were slow, and its skip made another block due | the test written for the bug above | every notarization is timed, and a skip makes nothing due |
| With links of 1 s, the leader changed 10 times in 100 s. One vote was timed at once, it was usually one in a slot that was skipped, and the back-off ended at the first finalization | a test of slow links | the last four slots are timed, and the back-off halves instead of ending |
| A ledger stopped for good at a handover. One honest validator and the liars had seen the old epoch's last finalization, and moved on. The other four had every block, but were too few to finalize again, and the one ahead had pruned the first block that they asked for, so it sent nothing | the simulator, at seed 167,710, after the first 100,000 had passed | a validator that says an old epoch's block is gone also sends that epoch's last finalization |
| Forged certificates cost five checks each and nothing to send, so a liar could occupy the engine | reading the code as a liar would | a peer that sends one is ignored for a second |
| A leader could lengthen the timeout to over 4 s, by sending its block to three validators early and to the rest late | the same | latency is measured from the notarization, which every vote to finalize carries |

## Found by a second reader

None forks a ledger while at most two validators are faulty. Each has a test that fails without its fix.

| what went wrong | how it was found | the fix |
| --- | --- | --- |
| **Two liars could stop a ledger for good.** The leader proposes nothing, and both second the skip of the validator with the shortest timeout. The others join, the skip restarts their timers, and only one ever wishes for another leader | reading. The simulator's application complained after 3 s, where the real one also needs eight blocks, and that hid it | a skip does not restart the timer. The simulator's application needs eight blocks too |
| **A leader could leave two validators ever further behind**, and with its accomplice's shares withheld, the certificates with them. One that had the finalizations got one block for each request, and asked the liars in their turn | a test written for a smaller suspicion: it was at block 872 of 4,136. On real validators p99 was 9.6 s | a request covers the whole run of missing blocks, and goes to the peer that has been fastest for each block |
| A deposed leader left its last slot with split votes. Ending that took a doubled timeout, which also deposed the honest successor | two pauses of 766 ms in `lying-leaders:garbage` | the slot is skipped at once |
| A starter that had lost its disk could abstain too little. It counted the answer of a validator that was replaying an earlier epoch, and as a guest took four answers of seven | reading the argument against restarts and handovers | such a validator does not echo, and a guest needs five |
| With only five up, leaders kept timing out while one of them replayed, and the timeout doubled to 5 s. The first block then took up to 10 s more | the independent check's runs with four disks lost, then a scripted test | a validator that is catching up shares no wish. Not backing off for a seat that had never spoken was tried first, and did not help |
| A replica signed a vote that its disk did not cover. A sync for delivery failed after the slot had been reserved in memory, so the vote seemed to need no sync. The earlier error then kept the signature from being sent | seed 20,622 | a slot is reserved only once the sync has succeeded |
| **A validator voted for two blocks in one slot.** A power cut tore a write just after the salt, in a reused file that had an old vote record at that very place. The checksum did not cover the salt, so that record came back, and as the last one it replaced the true one | seed 26,816 | the checksum covers the salt. New salts are even, so the files of 93253d6, whose salts are odd, are still read as they were written |

## Tests that were wrong

| test | what was wrong | what replaced it |
| --- | --- | --- |
| the simulator's message filter | it stripped certificates from an answer and left its nonce, which no network can do, and so showed a starter a false tip (seed 271) | an answer that loses a part loses its nonce |
| the simulator's calm | it went on pruning 60 ms behind the tip, so that no snapshot was of use by the time that it was installed (seed 2807) | pruning lags by 5 s once the faults stop |
| the simulator's check of abstaining | it compared slots across epochs, so it objected to a first vote in a late slot of an old epoch by a validator that had forgotten a vote in the next one (seed 184,359) | it objects to any vote at or before a forgotten slot of the same epoch |
| the simulator's disk | it took a file's unsynced range to begin at the first write since the last sync. A sealed file ends with an unsynced record, so when it was reused from offset 0, the first sync kept nothing and a synced pledge was lost (seed 53,950). I first suspected the log's salts and file numbers | the range begins at the lowest offset written |
| the simulator's wait for an input | it was over at once if no honest validator was running. A late power cut let three inputs share one block, which begins only one epoch, and the check then waited for an epoch that nobody had asked for (seed 85,399) | some honest validator must have executed the input |
| `TestSlowExecutionDeposesNobody` | it gave single blocks up to 400 ms where the mean was 78, and passed a 250 ms timeout by luck. A leader that alone stalls for a whole timeout is meant to be replaced | every block takes 400 to 800 ms on every validator. A review found that weaker, and noted that the least timeout fell to 180 ms in the same commit. So it also has uneven validators, and a leader that alone stalls, for up to nine tenths of the timeout |
| `TestSlowLinksSettleOnOneLeader` | its application complained of censorship after 3 s, which is less than a block takes on its slowest links | it complains after 3 s plus ten delays |
