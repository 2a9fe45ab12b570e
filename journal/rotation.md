# What a rotation costs on full machines

## The problem

Six 2-core machines should carry 3,400 deals a second with a p99 of 1.5 s while every ledger rotates a validator every 15 s. They fell behind
within ten seconds, sank to 2,500 a second, and refused thousands. [The first attempt](catching-up.md#rotation-is-still-too-costly) had found nothing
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
