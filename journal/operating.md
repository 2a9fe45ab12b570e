# Set-up, governance and lost disks

## The genesis is assembled, not dealt

The id is the hash of the genesis bytes. They are protobuf, assembled deterministically from a TOML plan and public
JSON files, so any party can repeat the assembly and compare one hash. A JSON genesis would be readable, but an editor's
line ends would change the consortium; `genesis check` prints it instead.

Two first designs were wrong:

- A ledger that joined later took its members from the consortium's genesis. That would have readmitted every member
  removed since, and every key replaced since, auditors' included. Its own plan now names its members.
- A member's public file could have carried the auditor flag. The plan or the proposal now says who audits.

## Three or more lost disks

A starter waits for four peers before it votes. With three empty disks, those four can be two empty ones and two that
lag, and the five are then a quorum that has never seen the last block.

| option | verdict |
| --- | --- |
| copy the highest survivor to every lost seat | "highest" needs an offline reader of each engine's log, including blocks that are locked but not final. Not built |
| a new genesis from exported state | drops the streams and the trees in flight, so other ledgers hold for ever. The last resort only |
| **start the survivors, and only enough others to make five** | chosen. Every quorum then holds every survivor, so nothing that one of them decided can be contradicted |

Copies are needed only with fewer than three survivors, since a snapshot takes three signatures.

The test kills a ledger under load, and follows the runbook for three lost disks and then six, on both engines. It
found three stalls in the CometBFT engine and one in Simplex (see `bugs/`). After the fixes it passed 60 runs on
CometBFT and 15 on Simplex.

A backup needs a stopped validator. One taken live would have to freeze the state, the engine's log and the archive at
one point, and with six others running, stopping one costs nothing.

## Health must make a block

`health` first asked each validator whether it was ready. A ledger split three against four showed 7/7 and no problem:
each had caught up once, and an idle ledger makes no blocks by which to tell. With a member's key it now sends each
ledger a query that must be ordered. `in-doubt` had a like gap: it summed only the 4,000 holds of one reply, so that
list became a stream.
