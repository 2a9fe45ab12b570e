# A leader that could not reach another ledger kept the lead

**Found by** a tester of 397c831, on real processes with a firewall rule.

**How it showed.** Every hop between the two ledgers took the slow path, so a call took seconds. The leader stayed for good, and `health` passed.

**Cause.** The leader made its blocks as usual, so its followers had no complaint. Stand-ins carried its batches out, but the other ledger sends only to the leader.

**Fix.** A leader resigns if a ledger goes on acknowledging its batches for 3 s, while that ledger's leader and its f stand-ins all leave it unanswered. It warns of that, and goes on asking them,
so it resigns at once if it is given the lead back too soon. It uses the notice by which slow leaders resign, which earlier releases understand.

| other option | why not |
| --- | --- |
| resign whenever a ledger is silent | every leader would go in turn while that ledger is down |
| resign only if no seat at all answers | a leader that reaches only seats that carry nothing is just as slow |
| have each seat report its links, and choose the best | it needs a new message, and planned changes of leader |

**Cost.** A faulty ledger can shun each of a peer's leaders in turn. So the time between one validator's resignations doubles from 1 s to 34 minutes, and ten quiet minutes undo one doubling.
Seat 0 is still given the lead back, ever more rarely, and each time costs two changes of leader.

**Tests.** `TestALeaderThatIsCutOffFromALedgerResigns` fails without the fix. `TestALeaderStaysIfAnotherWouldReachALedgerNoBetter` and `TestALedgerThatShunsEveryLeaderCausesEverFewerChanges` bound it.
