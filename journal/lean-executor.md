# A leaner executor

## The problem

Seven replicas of about four ledgers decode and execute every deal. `BenchmarkExecuteDeal` is one replica of each ledger, in memory.
It took 43 µs and 275 allocations on a quiet machine at 84d74fa. Votes, chained tokens, screening, quotas and the meter then took it
to 330 allocations. The aim was 20 µs. **It was not reached:** the benchmark now takes about 0.8 of its time at 84d74fa, which would be
34 µs on that machine, and 133 allocations.

## The roofline

A deal of the standard mix is 4.6 segments, 3.6 calls, 2.4 results, 3.1 votes and 3.1 commits. Those counts and the bytes of batches
and leaves were measured. The rest of the table is calculated, with SHA-256 at the measured 0.63 ns a byte, a signed call of about
450 bytes, and about 400 bytes of writes. Certificates cost by the block, and so tend to nothing for each deal.

| over seven replicas | floor | today |
| --- | --- | --- |
| clients' signatures ([client-signatures.md](client-signatures.md)) | 16 µs, in batches of 64 | from that to 127 µs, as batches get smaller |
| hashes | 18 µs: a batch once at each end, and calls, leaves and writes once | 35 µs: the engine and the ledger each hash the payload too |
| contracts' own logic | 7 µs | 7 µs |
| all else in decoding and executing | | about 210 µs |
| bytes sent | 7 kB, if batches were compressed to the measured 576 bytes | 13 kB: 1,440 bytes of batches and the call, seven times |
| bytes stored | 5 kB: 323 bytes of leaves, and the writes | 18 kB, with the ordering log |

What is left is flat. No function takes over 6% of the profile, and most of the largest are cache misses: a tree is touched once in
each of several blocks, with thousands of others between.

## What each change gained

The machine had a load of 60 to 200 on 32 cores, and alternating runs of one binary differed by a third. So all variants were run
**at the same time on one core**, where they suffer alike, and their processes' CPU times were compared. That repeats within 3%. It
includes making and signing the load, so it understates each gain. These are medians of six runs of 30,000 deals.

| | CPU | allocations |
| --- | --- | --- |
| 84d74fa | 1.16 | 275 |
| before this work (d05a00f) | 1.31 | 330 |
| and generated decoders behind one survey, with traces checked and not decoded | 1.26 | 304 |
| 0859c5c, which has all of this work and some on requests, memos and JSON | **1** | 133 |
| the same, but no record is reused | 1.14 | 159 |
| the same, but a batch's calls are all taken before any runs | 1.05 | 133 |
| the same, but batches are decoded with copies | 1.02 | 191 |
| the same, but every sweep walks every tree | 1.02 | 133 |

In seven alternating runs, the timed part alone took medians of 112, 119 and 88 µs for the first, second and fourth rows. The
executing thread of `cash` went from 28.6 to 23.5 µs, and that of `title` from 24.6 to 18.9.

- **Flat records alone gained nothing.** The first version halved the allocations and was no faster. It recycled records at the
  end of a block, and started all of a batch's calls before it ran one, so every record was cold at each use. Now a call runs as
  soon as it is taken, and its records go to the next call. The price is that a call runs even if its abort is in the same batch.
- **Generated decoders are not safe alone.** They take any bytes for a string, and cut a field's number to 32 bits, so a guard that
  stops at malformed input could be walked past. The survey therefore judges the whole encoding, and a test compares the verdicts
  and the values with the library's on 80,000 damaged messages. A borrowed slice also keeps its capacity, so arguments are clipped.
- **Borrowing is kept honest by the testbed**, which wipes each batch after its block. The payload is still copied once, so that
  no contract can write on what the engine has stored.

## The budget was the real ceiling

A deal takes 417 steps on `cash`, so a budget of 400,000 held a block to 960 deals, and queued work from 480. Pacing lets a busy
ledger make as few as ten blocks a second, so no faster executor could have shown. Raising the budget would have made a flood of heavy
calls as many times worse. Instead the first 1,000 steps of each job are extra, up to four budgets, which is 4,800 deals in all.
A flood of light jobs can now make a block five budgets long. This was found by counting steps, and not in a run at the peak.

## Acknowledgements

Every batch used to ask for one at once. Now a batch asks if it has commits, if the peer has not been heard for a tick, or if an
eighth of the window is unacknowledged. The sender decides, so the receiver needs no timer and makes no block only to acknowledge.
Round trips are learned only from batches that asked. A peer that fails just after it was heard is suspected a tick or two later
than before. The gain in blocks was not measured by itself.

## Holds in doubt

`BenchmarkBlockWithHoldsInDoubt` has 36,000 trees with 180,000 holds, whose root is missing. One run of each:

| | before | after |
| --- | --- | --- |
| an empty block that sweeps | 5.7 ms | 0.013 ms |
| the slowest of the first 400 blocks | 55 ms | 35 ms |
| a checkpoint | 177 ms, 15.1 MB | 36 ms, 8.7 MB |
| heap | 116 MB | 126 MB, with the stored holds, which a validator has on disk |

A heap of timers would cost every tree something, and nearly all end long before any timer. So each root's trees share one alarm,
the earliest time at which a walk could find work. Holds and events that have waited four seconds are written to the store once,
and checkpoints leave them out. Storing them all in one sweep made a block of 194 ms, so each sweep now stores a bounded amount.
Memory for a hold did not fall.

## Dry runs on a busy key

A dry run was refused whenever a writer held its key, since that writer might have committed already. That can be true only of a
tree that reached the ledger before the dry run did. It now waits up to two seconds for those, and passes over later ones. It asks
again at each sweep. A place in the key's queue would be prompter, but every release would then have to judge every dry run.
The earlier tests missed this because each had one holder, which then left.

## What did not pay

| | result |
| --- | --- |
| [pools of decoded messages](paths/pooled-batches.patch) | 34 fewer allocations and the same time: about 1.5 µs less in decoding, and nothing less on the executing thread |
| [tables of methods and signers in each batch](paths/batch-tables.patch) | 1,290 bytes for 1,440, with 16 more allocations and about 5% more time. A batch has few calls with the same pair of signers |
| compressing batches with S2 | 576 bytes for 1,440. It was not built: a batch is hashed, and a library's output may change. It belongs in the links and the log |
| leaner traces | not tried. They are 143 of the 1,440 bytes, and their format is public |
