# One harness for real processes

## The problem

`calltree bench` and `tools/promises` each drove validators, recorded what they said, and judged it. A gap in one judge was usually in the other too, and had to be closed twice,
as with [the ring of empty accounts](audit.md#a-ring-of-empty-accounts). The judge of `promises` went through all of a balance's changes for each read, and no run had every feature at once.

## What is now written once

| logic | where, under `internal/scenario` | which was kept |
| --- | --- | --- |
| The search for a serial order | `serial` | The audit's, which also uses the time of a decision. Like the other, it now names the chain of commits at fault |
| The sweep for overdrafts | `serial` | The audit's. They were the same sweep |
| What a read of a balance or of a register could have seen | `serial` | The audit's, which searches sorted times, and tries every subset of up to 12 commits in flight |
| What Harbourline's deals do | `audit` | The audit's. `promises` plans its deals with `Foresee`, and so has gained loans |
| Waiting for rest, levelling observers, exporting every copy, naming an SDK's error | `canvass` | The stricter of each: all seats have one digest, and no seat holds anything |
| Starting networks and applying faults | `../testing/devnet` | It was there already. `promises` reaches it through the command line, which checks that too |

Every fault that either one's tests plant is still caught, under the same name. The judge of `promises` now also catches a read of a part of a debit, and a lock that was lost before its tree's decision.
`serial` imports nothing of calltree. A convention lets the judges import only each other, the messages, and the readers of workloads and histories.

## What stays separate, and why

| option | verdict |
| --- | --- |
| One driver | No. `bench` sends a file's lines on time, by callbacks, and its cost is in every figure. Each user in `promises` acts on its answers: it resends, co-signs, withdraws or vanishes. What they share is one call of the SDK |
| One record | No. The history's format is released, and the scenario's own checker reads it. It has no room for receipts, several submissions of a call, feeds or trials |
| Stream the judge of `promises` | No. It compares whole histories that are read after the run with what was followed during it, so it would need them on disk and in one order. It runs `serial` in one round, and takes about 60 KB for each deal. Long runs belong to `bench` |
| Put that judge into `calltree audit` | No. It verifies certificates with another pairing library, which has no place in the product's binary |

**A wrong guess:** about 1,500 lines were expected to go. None did. The copies came to some 300 lines, and the shared packages' exported names, comments and callers cost as much.
The model of the contracts has also lost one of its independent readings. The scenario's `check.py` remains as a second.

## Everything at once

```sh
make build && go build -o bin/ ./tools/promises
bin/promises --together                          # on each engine
bin/promises --deals 10000 --rate 100 --only 1   # on Simplex; --only 2 is CometBFT
```

Both have ledgers of 4, 5, 7 and 10 seats at four sites, with observers, one to four threads, timers, a port and feeds of changes. `--together` meets faults of every family.
`--deals` offers sales, remittances and loans for 20 s beside the usual load, kills a leader and loses a site. The whole judge applies to every deal. It prints the rate that was reached, and does not judge that.

All these runs were on a shared machine, so none is a figure for speed.

| run | result |
| --- | --- |
| `--together --rate 40`, on each engine | No violation |
| 10,000 deals a second, shortened to 8 s, on 32 cores | All 80,000 committed, and were sent in 8.4 s. 737,426 receipts, and no violation |
| The same for 18 s, and three times for 20 s | Cut off after 100 s and 119 s, and not judged. In the first, 161,000 of 180,000 committed, and the rest were refused |
| 800 deals a second for 150 s, on four cores | No violation. The judge took 31 s for 120,000 deals, and the process 7 GB |
| A control: the probe takes no locks, and lets anyone read | 9,694 violations, of `serializable`, `isolated`, `atomic` and `private` |
| A control: the driver takes "saved" for "applied" | 89 violations, of `fresh` and `isolated` |
