# The bottlenecks, in the order that we met them

Unless a line says otherwise, figures are the standard mix on all 42 validators and the driver, on a quiet 32-core AMD
EPYC virtual machine. These were short runs of 5 to 9 s, made once each, to choose between options; two runs of one
setting could differ by a third in p99. `docs/performance.md` has the long runs.

## 0. The baseline

The tag `baseline` is commit `08cb31d77a4258a3341be0cb3f9601fef5433556`: CometBFT's state machine, BLS certificates, and
no forwarded calls. It is the first commit on which we saw both conditions met. `check.py` passed on the example, and on 3,000
deals a second for 60 s with none refused and a p99 of 2.5 s, at 6.1 CPU-ms a deal. That machine was busy with other work,
and a run of a neighbouring commit under more of it had a p99 of 3.6 s.

The baseline is not naive. It already keeps nothing in flight on disk ([state](state-and-checkpoints.md)), and gives
CometBFT a stable leader ([CometBFT](cometbft.md)). The ratio to it understates what a stock set-up would cost.

## 1. The engine

On the busy machine, Simplex took p99 from 2.5 s to 0.7 s. It saved no CPU at all: it made more blocks, and each paid for
BLS. See [Simplex](simplex.md).

## 2. Pairings

BLS was then 46% of the validators' CPU. With everything else equal, on the quiet machine:

| 3,000 deals a second | cores | p99 |
| --- | --- | --- |
| BLS, fixed 15 ms gap | 24.2 | 786 ms |
| Ed25519 | 22.1 | 434 ms |
| BLS, paced | 20.6 | 349 ms |
| Ed25519, paced | 16.2 | 386 ms |

See [certificates](certificates.md).

## 3. Too many blocks

The design study put a lean engine's block at 1.4 to 2.1 ms for each validator. The whole of ours cost 6 ms. A profile at
low load, kernel included, showed no one cause: signatures 23%, sockets 16%, the Go runtime's monitor thread 10%, its
scheduler 9%, execution 10%, syncs 5%. So we made fewer blocks, not cheaper ones: see [pacing](block-pacing.md).

Sending votes through the leader would cut a block's 132 messages to 42, but would add three trips over the network to
each. We did not build it.

## 4. Garbage

A validator keeps tens of megabytes and allocates 25 KB a deal, so the collector ran all the time. `GOGC=400` took 12,000
deals a second from 3.2 to 2.4 CPU-ms a deal, for 80 MB more in each validator. 800 gained nothing more, and cost another
150 MB at 16,000 a second.

## 5. Forty-two processes on one machine

Under load, 97 threads were runnable while a fifth of the cores stood idle.

| at 3,000 deals a second | cores | p99 |
| --- | --- | --- |
| as it was | 16.2 | 386 ms |
| timer slack of 300 µs, so that the runtime's monitor wakes less | 13.3 | 239 ms |
| `SCHED_BATCH`, so that a message does not preempt | 14.4 | 217 ms |
| each validator pinned to four cores | 14.2 | 248 ms |
| all three | 12.0 | 219 ms |
| `GOMAXPROCS=1` | 11.0 | 386 ms |

A devnet now sets the first two on its children. Pinning helped on a quiet machine, but on a busy one it took p99 from
0.6 s to 4.7 s, and it gained nothing at the highest rates. So it is a [patch](paths/pinned-validators.patch).

With two threads each, signature checks and execution could occupy both while votes waited. Four took the rate that was
carried, of 16,000 offered, from 11,700 to 14,600 a second.

## 6. Blocks in a row

A sale waited for nine blocks. [Forwarding](contract-api.md) removes one, and two from a financing or a remittance.

| p50, p99 | fast network, 3,000 a second | 40 ms between validators, 300 a second, busy machine |
| --- | --- | --- |
| every segment waits ([patch](paths/harbourline-without-forward.patch)) | 174, 225 ms | 2,532, 3,174 ms |
| forwarding | 151, 198 ms | 2,007, 2,206 ms |
| and "applied" from the holders' own certificates ([patch](paths/applied-from-holders.patch)) | 148, 216 ms | 1,856, 2,266 ms |

We expected the last to save one block in eight. It saved 2% and 8% of p50, and nothing of p99. It also gives clients a
second way to learn one fact, shows them stream positions, and makes them follow every ledger's validators. It stayed a patch until
[small machines made each block longer](applied-early.md).

**Starting calls early**, as GPACT's parallel engine does, was not built. It needs a call's arguments before its parent
has run, and here they depend on the tariff and the rate, which only the ledgers on the way know. Calls that a contract
does know in advance it can already `Start` together, and `sell` and `finance` do.

## 7. Flat

At the highest rate the cores are 83% busy, and no part stands out. Shares of the validators' CPU at 4,500 deals a second
on 10 cores:

| | share |
| --- | --- |
| executing, of which Pebble lookups 8% and contracts 10% | 36% |
| Ed25519, of which clients' signatures about half | 22% |
| system calls: sockets and syncs | 10% |
| protobuf, in and out of execution | 9% |
| allocation, spread over all of these | 10% |
| Pebble's flushes and compactions | 4% |

What did not help, or not enough:

| tried | result |
| --- | --- |
| reusing span messages and the operation log | 299 to 274 allocations a deal; no change in time that we could measure |
| huge pages for the Go heap | 71 to 89 µs a deal in memory, against 76 without, on a busy machine |
| a batch verifier with one term for each distinct key | 8 to 17% of the signature time; [a patch](paths/ed25519-merged-keys.patch) |
| a longest gap of 70 ms instead of 50 | the same CPU for each deal, and slower deals |

A member can also sign one Merkle root for all the calls that it sends in 20 ms
([patch](paths/batched-client-signatures.patch)). At 15,000 a second that cost 1.52 and 1.53 CPU-ms a deal, against 1.68 and
1.62, and p99 was 970 and 1,041 ms, against 1,244 and 957. That is 8% of the CPU, for 20 ms of waiting at every rate and a
second kind of signature. It is the best step left, but alone it does not reach 20,000.

## 8. What short runs hid

All the runs above lasted under ten seconds. The first runs of a minute, near 12,000 a second, collapsed with CPU to spare.
There were three causes.

- **The limit on calls.** It cut too early, and rested too low ([overload](overload.md)). A limit that bites holds back the
  largest submitter first, so a one-second stall became a tail of several seconds for one institution. Its resting value
  is now 8,192. We had first suspected the cap on locks and the relay's slow path, and saw no sign of either.
- **Lookups on the busiest thread.** Pebble was 36% of `cash`'s executor, which is serial. A 32 MB cache of small values,
  outside the Go heap and refreshed at each checkpoint, took it to 22%.
- **Seven compactions at once.** At 12,000 a second p99 stayed near 0.6 s for 38 s. Then sales slowed, and the run ended
  with a p99 of 5.5 s. At 14,000 the same came after 27 s. That is about when `title` first compacts, and its validators
  write the same bytes, so they all do it together. Each validator now draws its memtable size and its compaction
  threshold at random. The same seed at 12,000 then had a p99 of 532 ms, 14,000 had 608 ms and 16,000 had 902. That is one run each, half an hour
  after the bad ones. An alternating comparison on another machine told us nothing, because its host was overloaded: the old
  commit's one run and all three of the new one's missed the target, with 734, 309, 44 and 74 s of waiting for the host.

## 9. A profile for the compiler

Go can inline and devirtualise by a CPU profile. Three alternating runs each way on a shared host told us nothing: medians of 2.03
and 2.07 CPU-ms a deal, with a host that kept the cores waiting for 5 to 257 s a run. We dropped it, and were wrong to. On the quiet
machine, at 20,000 deals a second for a minute, one run each:

| | CPU for a deal | p50 | p99 |
| --- | --- | --- | --- |
| without | 1.29 ms | 712 ms | 1,578 ms |
| with `cmd/calltree/default.pgo` | 1.22 ms | 454 ms | 786 ms |

The profile is of `cash` and `title` under the standard mix, and `make profile` renews it. The price is a first build that
compiles the standard library again. A program with its own `main` gains only if it keeps a profile of its own.

Raising the priority of the two busiest ledgers' processes did nothing: p99 728 and 769 ms on 16 cores at 10,000 a second,
against 1,380 and 737.

The other steps from 16,000 were a [cache that holds the filters](separate-machines.md#forty-two-machines),
[not looking for new ids](ids.md), and [a quieter relay](relay.md#the-slow-path-was-the-usual-path).
