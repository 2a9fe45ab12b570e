# A state larger than memory, eight regions, and two hours

All of these ran on AMD EPYC virtual machines whose traffic goes through tunnels, and whose speeds differ by up to two times. A figure is
one run. [The page of earlier figures](earlier-figures.md#growth) has the results, and this page has what limited them.

## Four times a validator's memory

Each validator had a cgroup of 512 MiB. `cash` had 200 million balances and `title` 125 million cargoes, which is 2.0 and 2.1 GiB of tables. At 3,000
deals a second, a host read 7,200 times a second from its disk, at 0.1 ms a read. Importing so many keys would have taken about a quarter of an hour, so a
small program wrote them straight into tables with `store.Loader`, as a snapshot does. An import under that cap has therefore not been tried.

| step | seconds of load | p99 | p99 was under 1 s from second | later, in the worst 5 s |
| --- | --- | --- | --- | --- |
| as it was, just after the tables were written | 120 | 6.5 s | 40 | 1.1 s |
| as it was, on tables that had been read before | 60 | 2.3 s | about 10 | 2.0 s |
| reads overlap, just after the tables were written | 60 | 4.4 s | 13 | 0.6 s |
| the same, on tables that had been read, and with the machines' memory used before | 60 | 2.1 s | 4 | 0.5 s |
| and a method is learned from its first reads | 300 | 0.47 s | 1 | 0.54 s, in the worst 20 |

The rows differ in more than the code, so only the first and third, and the last two, are fair pairs.

**The reads did not overlap.** Reading ahead used up to 32 goroutines, and we took that for 32 reads at the disk. But the disk's mean time for a read
showed no queue at all, while the slowest validators waited 130 µs for each key. A read that misses the page cache puts its thread to sleep, and Go gives
the processor to another thread only some time later. On a busy machine each wake-up then waits about 0.4 ms for a core. No test counted the reads under way, and
the benchmark only compared itself with serial reads.

| option | verdict |
| --- | --- |
| More goroutines | Not built. They wait for the same four processors |
| Ask Pebble where the keys lie, and advise the kernel | Pebble does not tell |
| Advise, yield and read, whenever reads have been slow | Not built. A read that yields looks slow, so the mode would never end |
| Try a read that cannot wait. If it fails, advise, yield, and read | Chosen. `BenchmarkColdBlock` went from 8.3–10.0 ms to 4.6–6.2, on three cores |

At first every read did that, and a lone read took about a third more CPU, since a yield wakes another thread. Now it happens only while several goroutines read ahead.

**Reading ahead began too late.** It took one period of 500 ms to notice a slow disk, and a second to learn. Meanwhile each block took several times as
long as the load took to fill it, so blocks grew to seconds. We first cut the periods short only while nothing at all had been learned, and
the stall was still 2 s. We read the cause from the code, and did not measure it: the first block has only one of a ledger's methods, and a pattern must explain a read for one in three of the calls
*seen*, of which most have not run yet. A method is now learned from its first 16 samples, with no such test until the period ends.

What is left is a validator that falls behind. It gets no preview of the blocks that it fetches, so it reads ahead and executes in turn. In the last run,
the two slowest validators of `cash` spent 108 and 162 s of 300 waiting for that, against at most 15 s on the others, and were at times over 10 s behind.
Previewing the next final block would let the two overlap. That was not built.

Reading the final state failed twice, by our own plumbing: it is 25 GB, and seven validators send it to one driver. So this run's history was audited, and its
validators agreed at rest, but their keys were not compared with the audit's.

## Eight regions

Every host has four cores and six validators. One region has seven hosts, and eight have 56. Each run starts new validators, and the full load comes
12 to 16 s after they are ready.

| regions | commit | deals a second | p50 | p99 |
| --- | --- | --- | --- | --- |
| 1 | a08085d | 8,000; 11,000 | 402; 654 ms | 786; 1,754 ms |
| 1, with the memory used before, as in all later rows | 2077ee1 | 11,000; 13,000; 15,000 | 335; 446; 571 ms | 810; 733; 951 ms |
| 1 | dc7c2c7 | 15,000; 17,000 | 482; 755 ms | 840; 1,486 ms |
| 1, the same hosts | 0d8f67c | 13,000; 15,000 | 490; 1,807 ms | 810 ms; 4% refused |
| 1, three other sets of hosts | 0d8f67c | 13,000 | 393, 450, 506 ms | 596, 739, 1,309 ms |
| | | 15,000 | 508, 658, 756 ms | 756, 1,306, 1,391 ms |
| 8, for 40 s | 2077ee1 | 44,000; 58,000 | 384; 457 ms | 695; 947 ms |
| 8 | 0d8f67c | 78,000; 90,000 | 539; 690 ms | 930; 1,968 ms |

We do not know why the same hosts held 15,000 twice and then did not. The two commits were not run in turn.

We expected the cold start to fail, as it did at 84d74fa. It did not: at 78,000 the third second's p99 was already under 1 s, and at 90,000 the backlog was
gone after about ten. The 56,000 links now [stand before the load](mesh.md#cold-links), and the verifier [remembers all the quorums](cost-of-a-block.md#many-ledgers-and-thin-streams).

Two things were wrong with our set-up. These machines give free memory back to their host, so touching it once beforehand does nothing. We now keep it full of
cached zeros instead. And `tools/consortium.sh` gave seven of the 56 hosts two validators of `cash`, two of `fx` and one of `title` each, which is a fifth more than the mean.

What remains is the certificates of thin streams. A validator checks 290 to 450 a second with eight regions, or 140 on `pool`, against 80 to 120 with one. They are a fifth of the
validators' CPU. We meant to take a thin stream only in every few blocks. But `cash` has 35 of them, and a block already takes only about ten, so each is
taken about every 120 ms. Halving the checks would add about 60 ms to each hop between regions, of which a deal has up to six, to save a tenth of the CPU.
By that sum the p99 would lose more than the rate could gain, so it was not built.

## The sizes in the manual

The disk sizes in `docs/operating.md` are multiplied out from `calltree bench --rate 1000 --duration 100s --dir FOLDER`, as recorded in
36a2727, with 30% added to history for the change log.
