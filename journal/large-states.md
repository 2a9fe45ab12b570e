# A store for 100 million records

`BenchmarkSale` in `internal/validator/store` does a root ledger's work for one sale: it reads and rewrites a record drawn evenly
from all of them, and looks for a random id that is not there, and adds it. The machine was shared and busy, so compare
the figures only with one another.

| settings | 1 million records | 100 million |
| --- | --- | --- |
| Bloom filters on every level, as the design study advised | 20 µs a sale | 224 µs |
| none on the bottom level | 34 µs | 81 µs |
| bottom filters only while they fit the cache; a cache that grows with the state; the next table's changes | 22 µs | 60 µs |

Pebble reads a table's filter whole. At 100 million records the filters are larger than the cache, so each lookup read a
large filter from disk to save reading 4 KB.

| 500,000 sales on 1 million records | CPU, compactions included |
| --- | --- |
| level 0 compacted at 4 | 26.3 s |
| at 12 | 17.4 s |
| and no compactions prompted by reads | 16.8 s |
| at 12, with row blocks instead of columns | 16.5 s; reads were slower, so not kept |

## Loading

A snapshot first went through the overlay like any other write: 9.4 s for 5 million records. Its keys come in order, so it
now goes straight into tables, which Pebble ingests. A first state need not be sorted, and still takes the slow way, so a
founder with an empty disk and a large file asks for a snapshot first.

On real validators, the import of 100 million records left compactions that took 0.7 of a core on each from the 35th second
of the load on. An import now ends by compacting everything.

## Whole networks

`tools/large-state.sh probe FOLDER RATE 40s`, with 1 million cargoes and with 100 million in turn, on 32 virtual cores of a
shared AMD EPYC. It was slower than our usual machine. Each history passed the audit, and the final states were not read.

| deals a second | p99 with 1 million | with 100 million | largest `title` validator | time spent executing, of 40 s |
| --- | --- | --- | --- | --- |
| 8,000 | not run | 626 ms | -; 623 MB | -; 18 s |
| 10,000 | 699 and 677 ms | 979 ms, and 6.2 s while the host was short of cores | 625; 750 and 1,148 MB | 19; 25 and 29 s |
| 11,000 | 1,092 ms | not run | 668 MB; - | 25 s; - |
| 12,000 | 4,134 and 1,494 ms | 1,102 and 1,355 ms | 781 to 847; 792 to 875 MB | 27 to 28; 28 to 32 s |

We expected the store to halve the rate, from its 60 µs against 22. But those were taken on an overloaded machine, and a
deal costs over 1,000 µs in all. Side by side, on the real tables, 600,000 sales took 38 µs each against 28. The difference is
one block read from the operating system's cache, which holds all 1.7 GB; the seven validators also shared their first
tables. Reads were then made one at a time as a block executed, so a state larger than memory was limited by the disk's latency.
They are now [made ahead](pipeline.md#reading-ahead).

At 10,000 deals a second, a killed validator was ready again in 1.8 s. An emptied one took 221 s, of which the load lasted for
the first 125 or so. That run's audit was cut short.

On our usual machine, with the [larger cache](separate-machines.md#forty-two-machines), 100 million cargoes held 16,000 a second for a minute
with a p99 of 695 ms, and passed the whole audit. That is 80% of the 20,000 that the small case holds; more was not tried. Under the same
script, the small case had a p99 of 1.4 s at 17,000, while a build ran beside it.

## A flattering workload

The load generator sold cargoes in order of their numbers, so a run with 100 million of them would have touched a few
neighbouring blocks. It now scatters its picks over the whole registry.

Two more runs had 16 cores of a busy machine, and 100 million cargoes.

| run | result |
| --- | --- |
| `whole FOLDER 4000 30s` | p99 943 ms, none refused. The audit passed, with every key of all seven validators: 2 minutes to read them, and 2.5 to check |
| `rebuild FOLDER 3000 125s` | p99 372 ms, none refused, and the history passed. Ready 1.1 s after a kill, and 78 s after a wipe. At most 545 MB at the end |

In a like run, a rebuild of 84 s was 34 s of hashing, 38 s of fetching 7,239 parts, and 11 s of replay. Hashing took over a minute
before it stopped copying each key and value.
