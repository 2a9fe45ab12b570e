# A store for 100 million records

`BenchmarkSale` in `internal/store` does a root ledger's work for one sale: it reads and rewrites a record drawn evenly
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
of the load on. An import now ends by compacting everything. The run that would have shown the gain was not finished.

## A flattering workload

The load generator sold cargoes in order of their numbers, so a run with 100 million of them would have touched a few
neighbouring blocks. It now scatters its picks over the whole registry.
