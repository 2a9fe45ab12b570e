# What a rotation costs on full machines

## The problem

Six 2-core machines should carry 3,400 deals a second with a p99 of 1.5 s while every ledger rotates a validator every 15 s. They fell behind
within ten seconds, sank to 2,500 a second, and refused thousands. [The first attempt](catching-up.md#rotation-was-still-too-costly) had found nothing
in the profile of a single validator.

This time we sampled whole machines with `perf`, the kernel and the operators' commands included, and logged each block's stages and signers. The
first finding was how little room there is. With no rotation, p99 at 3,400 was already about 1.0 s, and the two fullest machines had only 0.1 to 0.3 of a core
idle. One of them has two validators of `cash`, so any third slow one holds that ledger up.

## Where the time went

These are CPU-seconds for one rotation, from 30 s of samples with twelve rotations in them, after the first four changes below.

| | CPU-seconds |
| --- | --- |
| the operators' nine commands, of which a third is starting the program and checking 42 proofs of possession | 1.0 |
| checkpoints and compactions on all validators, some of which would have come anyway | 1.1 |
| hashing and sending the state | 0.45 |
| storing the snapshot, and filling the cache from it | 0.3 |
| TLS handshakes, on the validators' side | 0.5 |
| copying history, at both ends | 0.2 |
| the newcomer's first use of its pages | 0.2 |

Besides these, the leaver and the newcomer both execute the blocks of the 5 to 15 s that a rotation takes. No item is large, and together they are about a sixth of the machines.

## What changed

| what we found | change |
| --- | --- |
| `health --wait` for one ledger made new connections to all 42 validators five times a second | It asks only that ledger, and ever less often. So do the steps of a proposal |
| Six validators hashed the state, the leader among them | Three do, from the last seat down, and one more every 3 s if they do not agree |
| The approval makes a checkpoint, but that is written up to 2 s later. The newcomer could take the one before, and replay 12 s more | Validators list no older one |
| The copy of history checked each certificate alone, and took a fifth of a core while the newcomer was catching up | Batches of 16, and rests of up to 40 times the work on crowded machines |
| A newcomer dialled 35 validators that could not know it yet, again and again. A keeper made 14 handshakes a second | Only seats dial other ledgers. A keeper keeps its connections, and asks less and less often |
| A checkpoint at an odd moment made a busy ledger look quiet at its next beat, which made another | The beat rests for 4 s after each of a rotation's two |
| Overloaded validators took each other for distant | See below |
| A compaction took 60% of a core at its leader's priority | On crowded machines it rests for up to five times as long as it works, unless level 0 is getting deep |

### Why more load got less done

The profile of an overloaded validator had samples in `anticipate`, which only distant validators run. A ping is answered by the validator itself, and so waits
for a core at both ends. After 0.3 s of pings over 8 ms, a validator sent every vote and share to everyone, joined certificates itself, and sent shortcuts. That
is three times the messages, at the worst moment. The simulator could not show it, since its round trips are those of the modelled network.

The kernel's own round trip would ignore the wait for a core, but it ends at the first proxy. So a peer that has once been near now stays near while crowding can explain
its pings. Our first version excused all peers, and a test of distant validators then failed on a busy machine.

### The follower that a ledger waits for

The signers of each certificate showed the next cause. `cash` had two validators on the fullest machine, both seconds behind. So it went at the pace of a third, which shared a
busy machine equally with followers that nobody was waiting for. Its leader waited 200 to 800 ms for that share, while other machines had half a core idle.

A follower now runs seven points of niceness sooner for a second after a share of its own was late and was needed all the same. We first judged this by the deals' latency in
windows of 7 s, saw nothing, and took it out: a backlog lasts longer than such a window. The leader's time for each block has no such memory.

| switched every 3 to 5 s within one run; mean ms from executed to certified | `cash` | `title` |
| --- | --- | --- |
| no such priority; with it | 149; 86 | 56; 32 |
| for any late follower that has seen no certificate; only for a signer | 80; 54 | 13; 14 |
| seven points; ten, like a leader (not kept: `title`'s leader then executed in 50 ms, not 38) | 50; 42 | 11; 12 |
| as it is; all but leaders four points lower (not kept) | 40; 61 | 19; 26 |

The looser rule raised too many, since a leader may keep a certificate for two gaps. In two of three runs with it, a leader was deposed as slower than its followers.

## Whole runs

Each row is one run at 3,400 on the same six machines, whose speeds changed by up to two times from minute to minute. Other work on the cost of a block and a new
compiler's profile came in between. So the rows show the direction, and only the table above times a change by itself.

| each on top of the last | seconds with rotations | committed a second | p50 | p99 | refused |
| --- | --- | --- | --- | --- | --- |
| before, with rotations only from the 40th second of 70 | 30 | 2,801 | 0.8 s | over 16 s | 5.6% |
| commands, snapshots, history and dialling | 60 | 2,837 | 2.5 s | over 16 s | 5.0% |
| near peers stay near, and a first try at needed followers | 60 | 3,001 | 1.7 s | 20 s | 1.0% |
| fewer checkpoints and a keeper's connections, without needed followers | 45 | 3,350 | 1.0 s | 3.2 s | none |
| the same for longer, while three other ideas were switched on and off | 100 | 3,097 | 2.6 s | over 14 s | 4.0% |
| compactions rest, and needed followers half the time | 85 | 3,366 | 2.1 s | 8.1 s | none |
| needed followers all the time, in three runs with variants | 85 | 3,332 to 3,379 | 0.9 to 1.0 s | 2.4 to 3.6 s | none |
| only signers count as needed: commit 3e76320, with no switches or logging | 100 | 3,384 | 0.60 s | 1.47 s | none |

## What did not work

| tried | result |
| --- | --- |
| Four threads for Go code on two cores | A trace showed a leader's executor waiting 2 s of 14 for a thread. But a block took 132 ms against 175 on `cash`, and 106 against 96 on `title` |
| Not tying the executor to its thread | No difference |
| A leader that preempts others on waking | 82 ms against 72, and 75 against 61 |
| Widening the gap half as much under overload | The wait for `cash`'s certificates rose from 93 ms to 139 |
| No gap over 100 ms | p99 was under 1.5 s for the first 45 s, and then the run fell behind and refused 0.4% |

## What is left

The machines now carry the load. One run had a p99 just within 1.5 s, and we cannot say how much of its gain came from quicker machines. In that run,
rotations of `cash` took up to 20 s. The goal of 0.7 s is not met.

- A leader's execution takes up to ten times its CPU time while a rotation is under way on its own machine, sometimes with a third of a core idle. We did not find what it waits for.
- The leaver and its successor share a machine here, which doubles that ledger's load on it for half of the time. Letting the newcomer take over the leaver's files is not built.
- Every command spends about 0.1 s on starting, and on checking the keys in its checkpoint again.
- A slow copy keeps keepers running for longer. If rotations never pause on crowded machines, their number and their data grow until the load eases.

## Three hashers were taken out again

With only three validators asked to vouch, an empty validator on a link of 4 Mbit/s began a snapshot of 60 MB three times, and had none after 380 s. With all of them asked, as before,
it had the state after 162 s. Each is one run, on different machines, and [the cause](bugs/slow-link-snapshot-never-ends.md) was found only later. A validator that cannot rejoin is worse than a slow rotation, so all are asked again.
The figures above were taken with three.
