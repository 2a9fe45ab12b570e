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

## Following the page under systemd

`docs/operating_test.go` runs the page with a stand-in for `systemctl`. To run it for real, each of ten parties got a
Debian 12 container (debootstrap, `systemd-nspawn --boot`) on one private loopback, and a `make release` archive. They had
separate root file systems and host names, but one kernel. Every block was run by the user that the page names.

| found | fixed by |
| --- | --- |
| the page works as `calltree`, which could not run `sudo systemctl` | `deploy/sudoers` |
| after ten failed starts systemd refused `systemctl start`, though the settings had been put right | no start limit |
| a validator could read the other ledgers' keys on its machine, since all run as one user | the unit shows it only its own folder. `systemd-analyze security` went from 8.3 to 3.3 |
| a leaver stayed enabled, and failed at its next start | a line in the page |
| an upgrade waited for every ledger to be healthy | `health LEDGER` |

In the same containers a newcomer took a seat with its node key in SoftHSM (`examples/hsm`), signed a certificate while two
others were down, and destroyed the key when it was replaced in turn. All seven disks of a lone ledger were then restored
from one backup. The runbook worked, and a transfer made after the backup was gone without any sign, as the page now says.

## Following the page on eight machines

The mended page was then followed on eight separate virtual machines of one core each, from the release archive of 4d567af.
Each institution made its keys on its own machine, and only the files that the page puts in `$SHARED` were carried between them.
The auditor and the new member shared the eighth machine. The machines do not boot systemd, so each party ran in a Debian 12
container that does, on its machine's own network, with the shipped unit and sudoers file.

The preparation and all 18 blocks ran unchanged and without an error: founding, a transfer, admitting a member, replacing a
validator, two restarts, a backup, and exporting and verifying receipts. Two blocks that only make a newcomer's keys ran a little
ahead of their place. Every party saw the same id, the leaver erased its keys and stopped, and no validator logged a warning.
There was no load. Adding a ledger and the lost-disks runbook, which are lists and not blocks, were not part of it.

## A rolled-back ledger did not stay stopped

With a second ledger, and a loop that restarts a validator as systemd does, the restored ledger stopped with
`this ledger has been rolled back` 16 times, and then served its old balances for good. What it knew of its own history was
in memory, and each start made a few more blocks, until it had passed the lost ones. A file in the data folder now keeps it stopped.

The regression test then failed in a second way, now and then: the ledger never stopped at all. A block made after the
restore can carry the time from before the backup. It is then earlier than the lost block of its height, and only later
ones were looked for. With both looked for, `TestALedgerRestoredFromAnOldBackupStaysStopped` passed 45 runs of 45.

## Six stand-in machines

**Nothing in this section ran on separate machines.** `tools/machines.sh` gives each stand-in a loopback
address, a user, two cores and an ext4 image. They share a kernel, a clock and one disk, and other work ran on the same
cores and disk. Network namespaces with a virtual switch would be closer to a network, but this kernel has no netem to give
them delay. A route for each user gives each its own source address, which is all that a partition needs.

A cut drops the machine's packets first, so that peers get no reset, then kills its programs and shuts its file system down
unflushed. The earlier script shut down one ledger's disks after a kill that its peers saw at once.

**Upgrade and a seventh ledger.** At 1,000 deals a second, the six hosts were restarted in turn from 590d5a7 onto the release of
30295cc, which has changes to ordering, rotation and the API. A seventh ledger was then founded and registered with all six.
Of 50,151 deals none was refused, p99 was 777 ms, and the audit passed. A sale through the new ledger committed afterwards.

**Monitoring.** Prometheus 2.42 scraped all 42, and `promtool` accepts the rules. With two hosts cut, `ValidatorDown`,
`LedgerStalled` and `PeerSuspected` fired for the right validators and ledgers. Each of the dashboard's 18 queries returned
data, though the one for blocks was changed afterwards. **Grafana has never shown the dashboard:** neither Debian nor conda-forge had it.

**Power cuts,** with `tools/machines.sh with m 6 2 4G tools/power-loss.sh r ...` on 16 cores. Every run passed the audit, and
the first, third and last passed `check.py`, which was not run on the others.

| arguments | deals | refused | p99 ms | longest pause at the cut |
| --- | --- | --- | --- | --- |
| `0 30 45 --rate 3000 --duration 60s` | 180,868 | 0 | 8,156 | 417 ms |
| `0 240 270 --rate 3000 --duration 300s` | 904,740 | 0 | 1,276 | 157 ms |
| `0 45 75 --rate 3000 --duration 90s` | 271,204 | 0 | 1,058 | 540 ms |
| `1 20 30 --rate 3000 --duration 45s`, on a later commit | 135,356 | 0 | 634 | 517 ms |
| `0,1,2,3,4,5 15 20 --rate 2000 --duration 40s --cargoes 3508340` | 80,237 | 3,924 | refused | 3.7 s from the restart |

In the first three, p99 was at most 799 ms from the cut on, and the slow deals came in stalls before it. Builds, tests and
package installs were running meanwhile. In the first run every ledger stopped at once for 3 s and then changed leader, which
points at the shared disk, but that was not measured. In the last, all six machines lost 2.6 to 3.8 MB of unsynced writes, and
the refusals are deals whose 10 s of patience ran out.

No run here was longer than five minutes, and memory had not levelled by then: an insurance validator went from 93 to 259 MB, and
a title validator from 278 to 416 MB. A title validator's state grew by about 24 MB a minute, and its block log is allowed as much again.

## A validator that lags unawares

`ready` means that a validator knows of no later block. One whose peer port is cut off, but which clients reach, stayed
ready, and `health` showed 7/7. It now names one that is 200 blocks behind the third furthest on. On a quiet ledger that
takes a while: 191 blocks in half a minute went unreported. No alert covers it, since a rule may see only one validator.
