# Lines of timers

## The problem

A contract's timers had one queue by time. A sound timer was 62 s late behind 30,000 that waited for a missing ledger, and 75 s late behind another member's
300,000. The aim is 2 s beside 250,000.

## The rule

Timers share a line only if whatever holds up one may fairly hold up the rest, and lines take turns. There are five kinds: first firings, rationed ones, retries,
rationed retries, and retries that wait for something outside the contract. A submitter with over 256 timers has its own of each, for each method.

| option | why it is not enough, or not taken |
| --- | --- |
| three queues, for first firings, retries and rationed timers | 250,000 first firings take 83 s at the ledger's rate, even if each is refused at once |
| a line for every submitter | a checkpoint names every line, and every block looks at each. An index of lines in the store would avoid that, at two more writes for each firing |
| lines by submitter and method alone | the ledger that a timer needs may depend on its arguments. So a line that is behind gives half of its turns to timers that have just fallen due |
| 50 undecided firings for each line past the contract's 2,000 | tried. One submitter's first 256 timers filled the shared line, and another's timer was 550 ms late in the test, until the peer was suspected. With 300 it was under 200 ms |

A timer still waits if a crowd with its own submitter and method falls due at about the same time. Nothing tells them apart until they run.

## What was measured

`tools/faults/sound-timers-beside-missing-ledger.sh` has 250,000 timers that are due together and call a ledger that is stopped. Beside them, 89 sound timers of the same
contract fall due over two minutes. A third have another submitter, a third another method, and a third only other arguments, of which the first is due 4 s after the crowd.
The figures run from a timer's time to its commit. The ledger had four validators on four cores, of a 32-core machine whose load average was 75 to 85 in the runs in
which it was read, so they are upper bounds. Two further runs ended before any timer was due, since setting the timers took longer than the script had been told to allow.

| run | median, ms | worst, ms |
| --- | --- | --- |
| 1 | 85 | 346 |
| 2 | 88 | 451 |
| 3 | 103 | 335 |

In the testers' scripts, the timer behind 30,000 refused ones was 56 ms late, and the one behind rationed timers 33 ms.

## The judge of promises was changed

The judge in `tools/promises` tied a firing to its call by the first signer of the `scheduled` event. The load's timers have only the auditor as a party, so in
format 8 that signer is the contract. The judge then took every firing for one that nobody had set, and reported 373 violations in a sound history. It now reads
`submitter` from the data when the event's only signer is its own contract, and the first signer otherwise. Its planted faults run on both forms, and
`TestATimerIsTiedOnlyToTheCallThatItsEventNames` shows that a wrong submitter, signer, call or firing is still caught.

A run of the scenario with cuts then showed an older gap. The load sends another call under the id of one that has committed, and expects `id_reused`. Cuts of
both its ledgers had lost the first call whole, so the second rightly committed, and the judge called its entry in the feed of changes a repeat. It now counts
such a call as a commit, but only if no ledger has any part of the first, and every block that said that the first had committed is lost.
