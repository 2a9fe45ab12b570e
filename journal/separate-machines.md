# What separate machines showed

All of these were AMD EPYC virtual machines whose traffic went through tunnels, which use the machines' own cores. Their
processors differed by over two times (`openssl speed ed25519`: 6,600 to 15,100 checks a second). A figure is one run.
[The page of earlier figures](earlier-figures.md#separate-machines) has the results, and this page has what limited them.

## Six machines of two cores

We expected this to be easy: 12 cores of one machine carry 3,000 deals a second with a p99 of about 0.3 s. The six carried
about 1,500, and refused the rest. Each moved 4,000 packets a second each way, and spent 44% of its time in the kernel, 14%
waiting for its host, and a fifth on the tunnel's two processes. The validators got about 1.1 cores, which were half as fast as ours.

| tried | deals a second | p50 | p99 |
| --- | --- | --- | --- |
| as it was, twice | 1,200 | 1.3 and 3.2 s | 3.8 and 11.1 s |
| batch scheduling and 300 µs of timer slack | 1,200 | 2.3 s | 4.3 s |
| and `GOMAXPROCS=1`, twice | 1,200 | 1.3 and 2.2 s | 2.0 and 5.0 s |
| batch scheduling, blocks up to 90 ms apart, a clock reading every 100 ms | 1,200; 2,000 | 1.3; 2.1 s | 3.2; 4.0 s |
| as it was; with batch scheduling | 600 | 1.7; 1.6 s | 2.9; 2.8 s |
| a gap that grows with the wait for certificates ([patch](paths/gap-from-certificates.patch)) | 1,000 | 1.5 s | 3.0 s |

No rate that we tried had a p99 of 1 s. At 600 a second the machines were as full as at 1,200: it is the 132 messages of
each block, with their acknowledgements, that fill them. Halving the blocks cut the packets by only a quarter, since each
message then gets an acknowledgement of its own. Batch scheduling went into the systemd unit, though the evidence here is
weak, because it also helped on one machine.

Not built: votes and shares through the leader, and one connection for both directions. We estimate that they would remove two
thirds of the packets. That would not be enough here, as the validators' own work at 3,000 a second took about 2.4 cores of each larger machine,
with the kernel's share of their sockets. Six machines of six cores were half busy at that rate.

Two runs failed their audit, with 28 loans that seemed lost. The cause was ours: a driver left over from an earlier run was
still sending 28 repayments, with the same ids, to a network that had been founded again from the same genesis. The ledger
rightly rejected them before the loans were made, and rightly repeated that later. Never reuse a genesis.

## Forty-two machines

| step | offered | result |
| --- | --- | --- |
| as it was | 15,000 | p99 877 ms |
| | 25,000 | carried about 17,000. `title`'s executor was busy 76 to 100% of the time, with half the cores idle |
| a cache of at least 256 MiB, not 64 | 21,000 | p99 1,176 ms |
| | 22,000 | fell behind after 20 s |
| a [gap that ignores a block's size](block-pacing.md#large-blocks-are-not-a-busy-machine) | 22,000 | p99 2,002 ms |
| and a [profile-guided build](speed.md#9-a-profile-for-the-compiler) | 22,000 | p99 1,381 ms |
| | 20,000 | p99 797 ms |
| that build with a gap of at most 25 ms | 25,000 | p99 under 0.9 s for 20 s, and then it fell behind |

We had estimated from one machine that `cash`'s executor would allow 41,000 a second, and did not look at `title`. Lookups were
48% of `title`'s executor, and over a third of that was reading Bloom filters again. Pebble takes its memtables out of the cache, and also
any batch too large for one. A checkpoint at that rate is such a batch, so every four seconds it emptied the cache.

What stops it now is that a ledger executes on one thread. At 21,000 a second, `cash` and `title` each kept it 55 to 90% busy,
depending on the machine, and five of seven must keep up. `cash`'s profile is flat, at 30 µs a deal. A third of `title`'s is still
lookups, which get slower once its store has a few levels. The next step is to execute one block on several threads, or to
look keys up ahead of the executor. Neither was built: which keys a contract reads is known only by running it.

When deals slow down at these rates, the cap of 1,900 locks for each foreign root is also reached, and loans are refused. A
consortium that runs there should raise `locks_per_root`.

With three sites 80 ms apart, each of a deal's eight blocks takes three message delays to be final, one to be certified, and
usually one to reach the next ledger. That is 1.6 s of the 1.7.

## Eight regions

| cores for each validator | one region, with p99 under 1 s | eight regions |
| --- | --- | --- |
| 0.1, on one machine | 1,200 (2,400 did not hold) | not run. Four regions held 1,000 each, with a p99 of 1.1 to 1.6 s once warm |
| 0.67 | 6,000 | 26,000 did not hold; they carried about 21,000. Under 4 times |
| 1.33 | 12,000 (15,000 did not hold) | 72,000 held, with a p99 of 1.7 s that was under 1 s in the last six seconds. More was not tried. 6 times |

With eight regions `cash` talks to 39 ledgers, not 4. Each stream costs three messages and a certificate check a block, however
little is in it. On the 4-core machines that doubled the packets, to 10,000 a second each way, and the kernel took 40% of the
time. It is a fixed cost, so it matters less on larger machines. The first fix was to the [relay](relay.md#the-slow-path-was-the-usual-path).
Not built: sending a thin stream only with every second or third block, which would add to the latency of 30% of deals.

Links between ledgers are dialled on demand in so large a consortium, about 50,000 of them in the first seconds. A load that began
at 36,000 a second was 165,000 calls behind after five seconds, and never caught up. So the later loads rise over 15 or 20 s.

Reading the final state from all 336 validators at once filled the driver's link until a connection missed its ping. It now reads six
ledgers at a time.
