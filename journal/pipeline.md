# Storage, and the work around the executing thread

## The problem

In a live profile of 42 validators, `Store.Get` was 30% of `cash`'s execution and 21% of all ledgers'. Reads, checkpoints and
compactions together took 13% of all CPU. Sealing a block took 6% of execution.

All figures here come from a 32-core AMD EPYC that was shared, with a load average of 50 to 200. They are CPU times unless
they say otherwise, and mostly from one run, with old and new side by side. Trust their ratios more than their sizes.

## The roofline

A sale must read one record and write it, note one id, and keep an outcome of about 350 bytes. That is some 500 bytes to compress
and write once, about 1 µs, and five misses of the processor's cache, at 0.1 to 0.3 µs each here. So the floor is about 2.5 µs
on each validator of the root. `BenchmarkSale` now takes 9 µs with 300,000 records, and 15 to 22 µs with two million. Nearly all of the
distance is Pebble's. A cold read takes 7 µs even from its cache, since it follows some twenty pointers, and compaction rewrites
each key about ten times.

## What each change gained

`go test ./internal/validator/store -run '^$' -bench Sale -records 2000000 -benchtime 1500000x -sales N` gives the CPU for a sale,
compactions included. Each row is on top of the one before.

| µs for a sale | 6,000 sales in a checkpoint | 60,000 |
| --- | --- | --- |
| before | 40.5 | 22.3 |
| flat layers, a flat cache, and large checkpoints written as tables | 30.1 | 18.4 |
| memos on pages | 25.2 | 15.5 |

| change | its own gain |
| --- | --- |
| large checkpoints as tables, one for each family of keys | 27.5 to 21.9 µs a sale, at 10,000 in a checkpoint |
| a first level of 8 MiB instead of 64; it is now 4 | 23.2 to 19.9 µs a sale |
| no compactions for runs of deletions | 31.6 to 22.0 µs a call, on a ledger past its retention |
| bringing a checkpoint into the cache 64 slots at a time | that step fell from 1.2 to 0.6 µs a sale |
| loading the contracts' keys at start, if they fit the cache | Pebble's reads fell from about 5% of all live CPU to 1.4%. It costs up to 0.5 s at start |
| a large record in its own file | not measured alone. Compressing it, and reading it back when Pebble took the table, had been about 1% of all CPU under overload |
| sealing behind the executor | 2% of `cash`'s thread and 4% of `title`'s, and a signature for each block. No CPU is saved |
| a beat of checkpoints for each ledger, and a random wait of up to 2 s before one is written | not measured. The machine's own noise was far larger |

Live, `Store.Get` fell from 30% of `cash`'s execution to 8%, and from 7.5% of all CPU to 3%. Writing and compacting did not fall as a
share: they were 4.6% before and 6.9% after, while the rest of a deal got cheaper and the rate went from 2,500 a second to 3,000. At those rates most
checkpoints are too small for tables of their own. The second run was short, so it also favours the loading at start: a registry of more
than about 400,000 records is not loaded.

## Memos on pages

A memo was stored under its id, so the largest thing that a ledger writes was sorted, and then compacted again and again. Retiring it
took a random read. Dropping the trace would have halved it, but `calltree trace` reads it from there. Now a block gathers memos
on pages of 8 KiB whose keys only rise, and an id's key holds about eight bytes. A page is left out of the state digest, which has its outcomes
as leaves.

Retiring reads whole pages. It must never retire an id for a memo that a later one has replaced, or a stale refusal would let a
committed call run again. Only a refusal can be decided again, and prolonging a memo marks its old page. In those two cases the id's key is
read, and must still point at that line.

`go test ./internal/ledger -run '^$' -bench IDs -benchtime 4000x` runs 3,000 calls a second past a retention of two minutes. Half of
the ids are UUIDv7s.

| | executing, µs a call | longest block, ms | all CPU, µs a call | disk, MiB |
| --- | --- | --- | --- | --- |
| f68e7bc, three runs | 18.0 to 19.7 | 55 to 60 | 29.5 to 34.6 | 60 to 87 |
| today, with the leaner executor too | 11.4 to 13.3 | 22 to 29 | 22.3 to 24.4 | 27 to 28 |
| pages by themselves, with a cache of 32 MiB | 15.6 to 11.0 | 37 to 24 | | |

## Reading ahead

| option | why not |
| --- | --- |
| run each call twice, the first time only for its keys | it doubles the cost of contracts, and stops at a call's first wait, after which many keys are read |
| let contracts declare their keys | the contract API was to stay |
| learn how each method builds keys from its arguments | chosen |

Only the last was built. The ledger shows one read in thirteen to `internal/validator/prefetch`, which explains the key as fixed text and
fields of the call. It cannot foresee a key that is a hash, or that comes from other state or from a result. Such a read is as slow as before. It
rests unless reads from Pebble take a sixteenth of the time, and uses several goroutines only if a read takes over 40 µs.

With 15 million cargoes, and their tables dropped from the operating system's cache five times a second, 42 validators on six cores were
given 2,000 deals a second for 25 s. Each was run once, and both histories passed the audit.

| | refused | p50 | p99 | `title` executing, by the clock |
| --- | --- | --- | --- | --- |
| without | 22% | 12.5 s | | 30.5 s |
| with | none | 1.1 s | 2.2 s | 5.3 s |

`BenchmarkColdBlock` reads 150 cold records in 10 to 14 ms instead of 20 to 22, on two cores. A state of four times a validator's
capped memory [needed two more changes](growth.md#four-times-a-validators-memory).

## Memory

The layers and the cache hold no pointers, and the cache is outside the collector's heap. Execution waits when two checkpoints are not yet on
disk. Before, it could run 64 blocks ahead, and each could have been a checkpoint. A wiped validator of `title` that replayed 433 blocks and 135,000
deals rose to 198 MB, against the 197 MB that it had used live. No run of hours has been made.

## Wrong guesses

- A table that is written with the options of Pebble's bottom level hides its deletions, wherever it is then put. The model test
  found deleted keys that came back.
- Compacting level 0 twice as often looked better in one run and no better in the next, so it was left alone.
- Row blocks, no compression, blocks of 2 or 16 KiB, and larger index blocks each changed a sale by less than the noise. A level
  multiplier of 5 gained in two trials and lost in one.
- A Bloom filter of all keys would make a new key's miss free, which is about 1% of all CPU. It would have to be rebuilt at each start,
  so it would help only young ledgers. It was not built.
- The archive takes 0.7% of all CPU, and was left as it is.

Pebble's scheduler has no timer here. A compaction waits only while another runs, and the end of that one starts it, so writes cannot stall
for good. What is lost is that a rise in the allowed concurrency is noticed only then. `TestCompactionsKeepUpWithoutATimer` writes six
times as many tables as stop writes.

## Is one thread still the limit?

Not yet. At 12,000 deals a second on 32 cores, the thread of `cash` took 26 µs a deal, or 0.31 of a core, while half of the machine was idle.
At that cost it fills at about 38,000. It would be the first to fill, since in memory `cash` does 34% of all execution and `title` 27%. Live, the
thread is about 85% trees, holds and contracts, 7% reads of the store, and 7% saving what is in flight, which grows with the latency. So moving all
remaining storage away could gain at most a sixth.

Parallel execution was not built then; [it has since been tried](peak.md#parallel-execution). Decoding arguments and running contracts could be spread, but streams, the random generator, the meter and
hot balances are shared by most calls. If half of the thread could be spread over four cores, that limit would rise 1.6 times, and every small machine would
pay for the bookkeeping. That half is a guess, not a measurement.
