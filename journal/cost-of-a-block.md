# The cost of a block

## The problem

A block cost each validator about 6.8 ms of CPU on the small machines, whatever it held. That was 4 of their 7.4 busy cores, and it kept
the gap between blocks at 70 ms. We set out to halve it, and took off 1.5 ms of a follower's time. On the machine below that is
27%, or about 30% without the deals.

## How we measured

All 42 validators ran on one 8-core AMD EPYC, at 300 deals a second with the gap fixed at 40 ms, so that blocks were most of the work.
Whole runs differed by a third, so we compared twins. Three followers of each ledger ran the change and three did not, and we read
their CPU time from the kernel for 15 s. The seats were then swapped. Twins with no difference between them were 0.9% apart. A follower's
time for a block includes about twelve deals of the consortium.

## What a block takes

| for each block | a follower | the leader |
| --- | --- | --- |
| Miller loops, each with a final exponentiation | 1 | 2, or one more for each delivery that it checks as it comes |
| certificates, each with a hash, a decompression and a subgroup check | 3.4 to 4, of which one is its own ledger's | the same, and five shares to decompress |
| signatures made | one BLS, three Ed25519 | the same |
| Ed25519 signatures checked, apart from members' | 11 to 13, in three batches | 11 |
| messages in and out | 4 and 3 | about 21 and 27 |
| writes to the engine's log, and syncs | 4 and 1 | the same |
| turns on a core | 22 | not counted |

The design had already taken out the repeated work. A follower has one final exponentiation, its own ledger's certificate rides in that
batch, and hardly any certificate is checked by itself (0.04 for each follower and block). So what remained was arithmetic, and a long tail.

| on an otherwise warm core, in µs | before | now |
| --- | --- | --- |
| a batch of four certificates | 1,870 | 750 |
| three batches of about five Ed25519 signatures | 380 | 145 |
| four signatures made | 270 | 270 |
| the floor that cryptography sets | 2,520 | 1,165 |
| measured, for the whole of a follower | 5,490 | 4,030 |

The rest is mostly the kernel (30% of all samples), the runtime's scheduler and the deals. Every step also begins with cold caches, since
other validators have run in between.

## Eight field elements at a time

[The first study](certificates.md) ended with "vector assembly for the field, which we will not write". We know of no Go library that has it, and
nothing else offered more than 2%, so we wrote it after all. AVX-512 IFMA multiplies eight pairs of 52-bit numbers at once.

`bls/lanes` has three primitives in assembly: a sum of products with one Montgomery reduction, a small linear combination, and a shuffle.

- **The pairing puts the six coefficients of an element in the lanes.** Giving each lane a certificate would have needed a squaring of the
  whole element in each, and a batch has only four. We calculated that to be twice as slow. Schoolbook multiplication beats Karatsuba here,
  because a product costs less than the additions and shuffles that would save it.
- **Square roots, subgroup checks and weights put a point in each lane.** With the pairing alone in lanes, six certificates fell only from
  2,240 to 1,650 µs, since these steps had become most of the time. The formulas have no special cases, so a hostile point cannot send its lane another way.
- Eight limbs have 35 bits to spare, so nothing is ever reduced fully, and there is no conditional subtraction to get wrong.

`identity/internal/comb` does the same for Ed25519. Nearly all signatures come from a few keys, so each key earns a table, and a lane checks one signature
with 28 doublings. It can only confirm. Whatever it does not confirm goes to the library, so the rule for verdicts is still written once.

These are medians of three alternating runs of each package's `BenchmarkVerify`, in µs. `GODEBUG=cpu.avx512ifma=off` gives the library's column.

| | the library's arithmetic | in lanes |
| --- | --- | --- |
| one certificate | 912 | 431 |
| four, of four ledgers | 1,874 | 749 |
| six, of six ledgers | 2,282 | 825 |
| twenty by the same signers | 4,701 | 1,427 |
| one Ed25519 signature | 33 | 36 |
| five | 128 | 48 |
| sixty | 1,258 | 475 |

Together they took a follower from 5.49 to 4.03 ms for each block, and the two runs of twins agreed within 0.03 ms. At 3,000 deals a
second and 15.6 blocks, they took it from 9.15 to 7.70 ms. At 300 with the gap left free, the machine made 17.7 blocks a second before, 22.1 with BLS in lanes, and 26.6 with both. The median deal took 330, 256 and 214 ms. The first
figure is the mean of three runs, and the others are one run each.

**The risk is that two validators disagree**, because only one has the instructions. The tests compare each primitive with `math/big` at the
edges of every limb, each step with gnark-crypto, and whole verdicts with blst and with Go's Ed25519. They include points of each small
order. A processor without the instructions skips the tests of the lanes. Neither package sees a secret.

## Many ledgers, and thin streams

With eight regions, `cash` hears from 39 ledgers. Any five seats may sign a block, so it meets about 600 quorums, and the verifier kept 256. Preparing
one takes longer than checking its certificate. The checks of such a block took 18.6 ms with the library's arithmetic, 11 ms in lanes, and 4.8 ms once
1,024 quorums were kept. No benchmark had used more than six ledgers.

A stream of acknowledgements alone was already cheap at short gaps. Of the deliveries in blocks, 1 to 2% had nothing that a tree waited for.
But the leader held such a delivery for a fixed 100 ms, and then checked it by itself. With a longer gap, as in an overloaded consortium of
three regions, those were 14% of the deliveries, and a leader made 1.8 checks between one proposal and the next. The wait is now at least the longest gap,
and its end is a reason for a block, whose batch then has the check. In `thin_test.go`, at a gap of 150 ms, such a stream was in all of 20 blocks and is now in
at most every second. We counted that, and did not time it. The earlier test used only a gap of 10 ms.

Its source still sends one message for each block that has a batch, since clients learn from those that a deal is applied. A stream that carries even one call is not held back.

## What did not pay

Each was built, and measured by twins in one or two runs. None is kept.

| tried | a follower's CPU |
| --- | --- |
| The engine steps on the thread that read the message, instead of being woken | 1% less |
| The engine's log is written only when it is synced | 2.4% less, but a killed process would forget the last header that it signed. Keeping that write leaves about two thirds of the gain |
| A key's table is read ahead, to hide its cache misses | 1.6% less |
| The publishing thread is woken once, by the certificate | no change |
| All four together | 5% less |
| One thread for Go code (`GOMAXPROCS=1`) | 7% less, and 16 turns on a core instead of 22. A sync or a checkpoint would then hold up votes |

We had expected the hand-offs between goroutines to matter most, since the scheduler and its monitor are a tenth of a profile. But removing one
mostly moves the wake-up to the next.

These were only calculated.

| not built | why |
| --- | --- |
| A follower leaves its own ledger's certificates unchecked until it needs one | In a batch one costs about 1% of a block. A lying leader could also fill the archives with false ones |
| The leader adds up the foreign certificates' signatures | It saves decompressions and subgroup checks, which now share lanes, and it changes the format of a block |
| The leader sends a witness that replaces the final exponentiation | Finding the witness takes more than two of them, on the critical path, and would save about 3% |
| Karabina's compressed squaring, which fits one vector | The inversions that undo it cost about what it saves |
| The links' authentication in place of signatures | Votes end in certificates that others are shown, and every validator must reach the same verdict on a clock reading |

## A second pass

Over four sites, at 300 deals a second and a gap of 40 ms, a profile of 356aa418 had no large item left. BLS took 25% of the validators' CPU time, messages 27%,
executing and decoding blocks 15%, [the runtime](runtime.md#one-thread-until-it-is-busy) 13%, Ed25519 7% and the engine's log 6%. So we took many small things. Shares
are of all validators' samples, in single profiles of 8 s on a busy machine. Other changes landed between those profiles, so trust the direction and not the digit.

| change | what it gained by itself |
| --- | --- |
| Generated coders for peers' messages, behind the same inspection | decoding fell from 3.6% to 2.9%, and to 2.1% once there were fewer messages |
| A batch of one, two or four Ed25519 signatures uses all eight lanes, and tables are read ahead | one signature takes 24 µs instead of 48, and two 29 instead of 52. Five or more take as long as before when warm |
| The log writes the records of a step at once, after its votes have left | nothing clear: writes were 2.2%, and then 1.7% and 2.2%. It is kept because a vote no longer waits for its block's write |
| The log is extended in pieces of 32 KiB. Linux had cached each megabyte as one unit, and went through all of it for each write and sync | writes fell from 2.2% to 1.5%, and syncs from 2.9% to 2.4% |
| A leader adds a shortcut's shares up, and checks the sum in its block's batch | those joins fell from 5.6% to 2.1%, in a run in which half of the seats had the change |
| The tower picks its factors as it loads them, and squares have formulas of their own | a Miller loop of four pairs takes 245 µs instead of 340, and a final exponentiation 240 instead of 350 |
| Hashes and signatures share one pass for their square roots | one pass of 50 µs fewer, for up to three certificates |
| The files of threads' waits stay open | not measured alone. Opening them was 0.5%, and 1.4% at 5 deals a second |

Twins put the last three rows together at 7% of a follower, with an error of 3 points.

**The whole missed its target**, which was 0.7 of f2e4e660. The table has three alternating pairs of runs of each kind, with these changes, the runtime's and the quieter
routes. All 42 validators shared eight cores of a machine whose other cores were overloaded. Both commits were built without a profile, and with `pace.gap` fixed at 40 ms. The figure
is the mean, over all validators, of the kernel's count of CPU time for 8 s, divided by the blocks executed.

| ms for a block on one validator | f2e4e660 | now | ratio |
| --- | --- | --- | --- |
| data in memory | 6.22, 5.98, 6.15 | 4.66, 4.56, 4.54 | 0.74 to 0.76 |
| a deal's p50 in those runs | 680, 646, 712 | 404, 410, 414 | |
| data on a disk that other work kept busy, at a busier time | 7.1, 6.7, 7.0 | 6.0, 5.6, 6.1 | 0.83 to 0.88 |

In the last row, the first two runs of the new commit also ran under `perf`, and the first had 40 clients where all others had one. Three of six runs of the new commit on that disk had a
p99 of 3.8 to 6 s, and one validator reported syncs of 176 ms. None of six with data in memory did, so we blame the disk, but did not prove it. What remains is flat:

| share of the validators' CPU time | |
| --- | --- |
| BLS, of which 13% is the batch that every validator must check for each block | 25% |
| executing and decoding about 15 deals a block, with cold caches | 18% |
| sockets and TLS | 11% |
| the scheduler and its monitor, which is mostly the kernel's cost of sleeping and waking | 11% |
| the logic of the engine and the block path | 11% |
| Ed25519 | 7% |
| the log | 4% |

Cryptography and the deals alone are about 0.4 of what f2e4e660 took, so a half needs fewer certificates in a block, or fewer validators that wake for it.

Three more alternating pairs, with data in memory, gave 15ae3932 4.98, 4.68 and 4.68 ms against f2e4e660's 6.20, 6.28 and 6.39. That is 0.73 to 0.80, so the target is still missed.

**The tower.** A product of eight lanes takes 48 ns and a reduction 57, but copying lanes into place had been a quarter of a squaring. `weave` permutes each
factor in a register, on a unit that the multiplier leaves idle. Since each lane can then follow a formula of its own, a cyclotomic square takes 8 products instead of 10, and
a square in the Miller loop 16 instead of 24. We calculated that Karabina's squaring or Karatsuba's product would each save only 3 to 5% of a check.

**A false sum** blames nobody. The leader joins those shares again with checks, and does so for that source for a minute. Our first version waited for the certified
batches instead, which let one liar spoil a shortcut, and a test caught that.

**Executing on the proposal was not built.** Without an undo, a leader that is lost between its proposal and the votes sends every seat back to its checkpoint, just when a site is down.
