# One driver for the validator and the simulator

At 93253d6, 10,000 seeds with whole validators passed. A review then found that one liar could stop a restarted ledger, that another
could stall ordering with fetches, that one lost proposal tripled the load, and that a burst on slow links changed leader 88 times.
The simulator had run a copy of the validator's shell, its liars told 30 fixed lies, and its links had no bandwidth.

## The copy had drifted

The review noticed that it never sealed a block behind the next. Merging the two showed more. The copy wrote checkpoints at once
and never made execution wait for them, retired a leaver without asking the seats, had its own idea of who is linked to whom, and
had no bound on the engine's inbox.

| way to share one driver | why, or why not |
| --- | --- |
| a fourth state machine, with no waiting in it | `Deliver` waits in four places, and both engines call it. Each wait would become a callback, and a hand-over between goroutines on the path of every block |
| share the steps, and let each shell call them in order | the order is what had drifted |
| `testing/synctest` | it has a false clock, but Go's scheduler still chooses which goroutine runs, so a seed would not replay |
| **run the blocking code as coroutines** | chosen. The code moved almost unchanged, and the Simplex shell could come along |

Package `thread` has the few things that a shell needs: start a thread, set a timer, read the time, send and receive. Its zero
value is Go's own, and costs a test for nil. In the simulator each thread is an `iter.Pull` coroutine, and waiting is a condition
that is looked at whenever the same process has run. A model takes time by sleeping, so a sync really blocks the engine, and a power
cut can fall inside it. A convention test refuses `go`, `select` and `time.Now` in the two shells. The first 300 seeds passed at
once, at about 0.4 s of CPU each, where the copy took 0.35 s. The real validator has the same goroutines and channels as before,
except that an expired alarm of the engine now starts one. The change was not timed by itself.

## Two excuses

Commit 49951a2 had allowed two liars to replace one honest leader, and had loosened or switched off the timing checks once there was
a newcomer. Without those, 10 of the first 2,800 seeds failed. More did as the liars grew, and as the lead began to return to seat 0.

| what happened | mended by |
| --- | --- |
| A validator that complained just after a nudge took live seats for silent, and wished to pass over them | a seat is absent only once it has had a third of a timeout to answer |
| A wish from a timeout stood for the whole term, and two liars joined it later | withdrawing it at the next finalization or term. Withdrawing only at a finalization left a gap of one message delay, at the very moment when complaints count again |
| That fix let wishes and withdrawals cross, so that two terms alternated at every message delay. It took 2,854 seeds to show | a wish for a term that has been entered is never withdrawn |
| A complaint about the old leader was applied to the new one, when one step brought the election and a finalization | taking the complaint before the step's messages |
| A lying leader kept blocks from its successor, which then resigned for lagging | no charge until it has made blocks of its own. Excusing its first six blocks was tried first, but a liar can keep back more |
| That successor asked both liars for those blocks, for a timeout each | a leader waits a third of that |
| A dawdler in seat 0 was allowed twice the waste each time that the lead came back to it | the doubling begins again then. Never doubling for seat 0 broke the test in which every leader seems slow |
| A newcomer inherited the lead, and no other ledger had a link to it | the lead moves on. The other way was to let an older seat face the other ledgers for a while, which is one more route |
| A newcomer took its seat while it had to abstain, so with two silent liars there was no quorum | it has caught up only when those slots have passed, and may ask for blocks to fill them |
| A validator that had just started waited a whole patience before it asked for certificates | it asks at once |
| For 40 ms after a handover the leader proposed the leaver's clock reading, and every block was skipped | a reading must be by the seat's present key |
| A validator that was a little behind asked for certificates at every block, used up its budget with its peers, and was not heard | it shows its shares without asking again |
| A newcomer missed an early proposal, which was never sent again | it is sent again with the current one |
| A new leader waited out a request for blocks whose timeout its predecessor had stretched | it asks again at once |
| A newcomer asked a silent liar for the last blocks before its seat, and the ledger had no quorum meanwhile | it asks the leader first |
| Between distant validators, an early proposal split the votes in the slot after a change of leader | both slots count as inherited, and get no early proposal |

Validators that start together now also resume together. That was reasoned from one seed in which a ledger with two silent seats made
no block for five seconds.

Some alarms were faults of the models. A checkpoint took 20 syncs, which mattered once execution really waited for it; it now takes
four. A check of one signature cost as much as a certificate's, so that in the slowest worlds votes waited a second behind
forwarded calls; it now costs a sixth of that for each signature. The client did not try again when its validator lost its seat, though the API then ends the session. It gave a governance
transaction to a validator that did not know the new set, which the API refuses. And the checks took a skipped block to have done
nothing, though a payload in another format runs as an empty block.

Three checks were made more exact. A newcomer owes the certificates only of blocks since it has had its seat. A dawdler must go only
while the trial's load lasts, since followers cannot see dawdling without a crowd. And the lead may return at once to a first seat that
has changed hands.

## Blind lies

The faulty ledger's mutator now serves liars too, on every channel and on payloads. A liar signs its changed votes and readings again,
since most lies would otherwise fail the first check. It may behave until some time, or until it leads. A large run fails if some field
of some message was never changed, and the fleet refuses a channel whose message it does not know.

| lie | why it is not covered by the others |
| --- | --- |
| changes any field, at random | |
| always gets a few fields wrong, in one way | one true message repairs what an occasional lie has done |
| replays its own and others' messages | |
| pads any part of a message | honest validators might pass the padding on |
| floods with one kind of message | |

Each machine has one uplink, which its links take in turns of 16 KiB. One world in 25 has a burst of 2 to 12 MB, and in half of those two
liars flood each ledger.

| new rule | bound |
| --- | --- |
| a bystander's call commits | three steps. Liars that do not lead may double a step, where they used to be allowed thirty times |
| bytes sent | 14 times those offered, and as much again after each fault or change of leader |
| calls that are ordered again | in 12 blocks in a row |
| honest blocks that are skipped | 7 in a row, also after a fault |
| reads of the log that are neither executed nor sent | eight blocks' worth |

## Finding the known faults

| fault | found by | in |
| --- | --- | --- |
| a burst on 100 Mbit/s | a change of leader, or 2.4 GB sent for 17 MB | 7 of 300 seeds, before it was fixed |
| inputs repeat after a lost proposal | repeated calls | 2 of about 1,400 seeds, before it was fixed |
| fetches that read a block and send nothing | unused reads | 2 of 600 seeds, with the fix taken out |
| readings for an old height | skipped blocks | 1 of 1,000 seeds, with the fix taken out |

The last two were not found at first, and the first guess was wrong both times. Misdated readings were thought to be too rare, but 150
seeds in which every liar told that lie and every ledger restarted still passed. The likely reason is that the lead came round to the
liar within the 20 s that a fault is allowed, and its own block set things right. Only the rule on skipped blocks saw the damage.
Likewise, unpaid reads were expected to show as a stall, but blocks that are sized for the links are too small for that. Counting the
reads was sharper. A mixed flood also held itself up, because its valid fetches were charged, so each volley now repeats one message.

A deadline is a poor detector: the system has so many ways to recover that it hides waste. Each new rule counts the waste itself.
`make mutants` keeps all four. At 6e0f201 it found the misdated readings at seed 87, the repeats at 341 and the fetches at 54. The
burst shows at seed 187.

## The long run

At 71b45ea, 9,996 of the first 10,000 seeds passed, in 23 minutes on six cores of a crowded machine. They had 1,315,144 blocks, 227 million
messages, 19,941 handovers and 46,813 power cuts. In each of the other four, an honest leader lost one term in a ledger with two liars.
Three are the last rows of the table above. The fourth was a newcomer that gave up the lead as it should, but later than the check expected.
