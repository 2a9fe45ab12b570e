# Why honest leaders lost their terms

Eight of 10,000 seeds of the whole validators failed, and on six small machines `cash` seemed to lose its leader as each load began. We expected one cause,
a monitor that is too strict when machines are full. That was wrong. The monitor mostly reported a real stall, which the followers had caused themselves.

We traced each seed by printing every large message with the length of its sender's queue. A second build made every world a burst, so that a few
hundred seeds said as much about bursts as 20,000 usual ones. Seeds shift with every change, so each cause is pinned by a test that fails without its fix.

## The eight seeds

| seeds | cause | fix | test |
| --- | --- | --- | --- |
| 23558, 26470, 27269, 28201, 29052 | When a leader stalled for one patience, each follower showed the front of every queue to six others, and again for each queue that the others' showing had made. In 29052 a follower had 23 MB waiting on an uplink of 100 Mbit/s, with its votes behind. The next honest leaders timed out in turn, for 15 s. | Late requests are shown oldest first, 32 KiB at a time, at a quarter of such an uplink. | `TestAStalledLeaderDoesNotMakeFollowersFillTheirUplinks` |
| 23558, 28201 | A liar with a fast uplink had grown the followers' windows to 2 MB, and they sent that much to its successor at once. | A term starts with the least window. | `TestANewLeaderIsNotSentAsMuchAsAFasterOneTook` |
| 26470, 27269 | After a start, validators withhold their shares for 500 ms if a seat does not answer. The leader may not run ahead of the certificates, and was blamed for standing still. | Nothing counts against a leader while a certificate is two patiences overdue. A leader cannot bring that about, since the followers have asked everyone by then. | `TestALeaderIsNotBlamedWhileNobodyCanCertify` |
| 23558, once the above were mended | A large call may wait 3.8 s for its turn, but each block used up 240 ms of that although only 30 ms had passed. The test demanded only the first 15 blocks. | It is charged what it gets. | `TestALargeCallMayWaitForItsTurnButNoLonger`, now for 120 blocks |
| 22701 | The leader took its latency off every block's time, although a block that follows close on another spends its latency meanwhile. Its blocks took twice what it allowed, and it allowed up to a second on slow machines. Three of them passed the 1.4 s after which a ledger is suspected. | The latency comes off only the time since the proposal, and the allowance has a cap. Capping it alone did not mend the seed. | `TestBlocksThatFollowCloseOnEachOtherStayShortOnSlowMachines` |
| 23502 | A carrier remembered which seat led, and sent the batch to that seat's newcomer, to which it had no link yet. | A seat that changes hands is no longer taken for the leader. | `TestACarrierDoesNotTakeANewcomerForTheLeader` |
| 21990 | One validator kept a wish for the preferred seat's term, and two liars joined it later. | See below. | `TestWelcomesThatLeadNowhereLeaveNoWish` |

Letting votes overtake requests on a link would cover the first two at once. But the bytes that they wait behind are mostly in the kernel's buffer by then, so it
would take a second connection or an option that not every system has. The bytes would also still be sent, 36 times over.

### The stray wish

| option | why not, or why |
| --- | --- |
| Withdraw it at the next finalization | The ledger was idle. |
| Let it lapse after a second | The liars joined it after 0.6 s. |
| Go all the way only on three welcomes | Two of those may be lies. |
| **A second round, as in reliable broadcast** | Chosen. It costs one field and one delay, and it replaces the rule that a validator which had welcomed the seat went all the way to its term. |

## What the next seeds found

| cause | fix | test |
| --- | --- | --- |
| The first validator to start had its nudges lost, and repeated them only after half a timeout. By then the others had resumed, so it abstained alone, and with two liars there was no quorum. | It asks a peer again as it answers that peer's first nudge. | `TestTheFirstToStartDoesNotAbstainAlone` |
| On the slowest machines, a burst at the very start made the leader's own start take most of a timeout. | The first timeout is doubled, as a new leader's is. | `TestStartersWaitLongerForTheirFirstBlock` |
| The 500 ms of withholding counted as asking in vain, so a leader that missed a certificate waited 1.1 s to ask again. | The wait begins when the shares are released. | `TestTheTimeSpentWithholdingDoesNotPutOffTheNextQuestion` |
| A slow first block set the latency to 120 ms, and the burst had no small block to correct it. | The latency is at most one and a half times what any block takes in all. | `TestAStallBeforeABurstIsNotTakenForTheLatencyOfItsBlocks` |
| The fix for 22701 took the time between two blocks for sending. Distance and slow syncs keep even small blocks apart, so a burst on fast links went one call to a block. | The allowance is at least a round trip, three syncs and up to 50 ms, and a block always gets what 50 Mbit/s carry in that time. Two and a half round trips were too many: followers took that for dawdling. | `TestBlocksGrowOnFastLinksHoweverFarApartDistanceOrSyncsKeepThem` |
| A slow ledger was still suspected, since a round trip took eight blocks. A notarization travelled in one message with the next large proposal. | Certificates go ahead of a large proposal, and the allowance is at most about 150 ms. | `TestANotarizationDoesNotWaitForTheLargeProposalAfterIt` |
| After its first block, a validator took the seats that had not reported for idle machines, and an alarm that was set then did not follow the timeout as it grew. | They count as crowded, and the alarm follows. | `TestWaitsDoNotShrinkBeforeTheOtherSeatsHaveReported`, `TestATimeoutThatGrowsWhileItRunsIsWaitedOut` |
| A slot was notarized and also skipped by four. Its leader waited half of its own timeout to add a child, which was longer than the others' whole one. | It adds the child at once. | `TestABlockThatThreeHaveSkippedGetsAChildAtOnce` |
| A validator that the quorum needed waited for blocks from a silent liar, in one case for 3 s, because the last leader's false warning had stretched that wait. | A newcomer waits a third as long, and everyone asks again in a new term. | `TestANewcomerSoonPassesOverSourcesThatSendNothing`, `TestARequestForBlocksIsRepeatedInANewTerm` |
| Each term gave a liar three fresh seconds for a false warning. | What it owes is remembered when it returns. | `TestALeaderThatReturnsStillOwesItsFalseWarnings` |
| The new ration of 128 repeats let 7 MB of large ones onto a follower's uplink. | It counts bytes too. | `TestFewRepeatsAreUnderWayAndFewerIfTheyAreLarge` |

The first version of the nudge in answer to a nudge stopped only when an answer had its nonce. The engine's simulator strips nonces, so two starters nudged each other without end. Every seed
still passed, twenty times more slowly.

Six failures were the simulator's own.

- It blamed a validator for a share that it had rightly signed after a restore was confirmed, because a rewound disk had since forgotten the confirmation.
- It demanded that each validator see the first seat's return, but a liar there gave the lead up within 20 ms. Now some honest validator must.
- It pruned logs within 30 ms of a handover, so that a newcomer needed a snapshot. A real log has at least 64 MiB, and the simulator's now lasts for one step.
- It recorded a block only once it was final, but distant validators can certify one before that, and another ledger applied its decision. It now records that block, and compares every later header with it.
- It excuses an election for passing over a seat that has made no block, but took a liar's block that arrived in those 4 ms for that seat's own.
- It demands that nothing waits behind a suspected root for more than a tick, but a lying leader's skipped blocks had moved the time without
  running anything. That check now waits for a block that runs.

One cause was [mended only later](bugs/large-block-costs-successor-its-term.md), and showed in one of 2,000 worlds that were all bursts. A liar with an unlimited uplink left a notarized block of 2.3 MB that its successor lacked. Fetching it
took longer than the new term's timeout. Followers could wait longer after a large block, but then so they would for every dead successor under a heavy load.

Seed 1281 fails only if a checkpoint is made to cost 20 syncs, which is 0.6 s on its machines. Two rotations within a second call for three checkpoints, and all
seven validators then wait 1.1 s for their disks, because only two may be unwritten. That is the bound on memory at work, so nothing was changed.

## A few slow seconds

The logs of the six machines showed that `cash` did not lose its leader to the load. The change came 2 s after the processes started, and 11 to 25 s before the first deal. Its seat 0
shares a machine with another validator of `cash`, and was still importing the first state. Nobody had complained.

A slow spell could still depose a leader, after 0.4 s of waste. Until a spell has ended, nothing tells it from lasting slowness, or from a liar, so any patience has a price.

| option | why not, or why |
| --- | --- |
| Believe a leader that reports a full machine | A liar says so too, and a slow disk does not show there. |
| Let the unused tenth of the time add up to a credit | A leader that turned bad after two seconds stayed longer at once. |
| **3 s more for a leader that has lasted 10 s** | Chosen. A new leader goes as quickly as before, and the debt is paid off at the same rate, so a liar gains 3 s in a term. |

A leader that turns slow for good after that goes in about 6 s, where it went in about 1 s. The timeout for one that makes no block has not changed. The test of patience
that returns after a long calm now allows for those seconds.

The same delay used to be charged twice, as a late block and as a late certificate, so three slow seconds could run up more than three seconds of debt. Waste is now at most the time that has passed.

## What 100,000 seeds of the ledger found meanwhile

In seed 68280, a faulty ledger's call was the first of its tree on a ledger, so it had nothing to prove, and it claimed to come after every branch. It then waited, an honest method
began and waited too, and the first call wrote that method's key in between. An honest write after that would have aborted the tree, so nothing could be paid twice, but the method was no longer whole. A
call is now also refused if an unfinished segment claims to have awaited its branch (`TestACallThatCameFirstCannotWaitAndThenWriteWhatAnotherIsUsing`).

Seed 64081 was the simulator's. It tells attempts apart by their times, and after a setback of the clocks two began in the same millisecond.
