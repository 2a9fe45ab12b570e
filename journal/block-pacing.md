# How often a ledger makes a block

## The problem

With the Simplex engine in place, 3,000 deals a second took 22 of 32 cores, and 100 deals a second took 16. The cost was
not the deals. We fixed the gap between blocks by hand and measured again, on a quiet 32-core AMD EPYC, standard mix, 5 s
runs, Ed25519 certificates:

| least gap | cores given | cores used | p50 | p99 |
| --- | --- | --- | --- | --- |
| 8 ms | 32 | 19.8 | 488 ms | 846 ms |
| 15 ms | 32 | 22.1 | 271 ms | 434 ms |
| 25 ms | 32 | 14.1 | 182 ms | 231 ms |
| 15 ms | 12 | 10.2 | 470 ms | 752 ms |
| 50 ms | 12 | 8.1 | 304 ms | 401 ms |
| 60 ms | 8 | 6.5 | 488 ms | 742 ms |

A line through these gives about 6 ms of CPU for each block on each validator, and about 1 ms for each deal on all of
them. More frequent blocks made deals slower, since the machine filled up. And the best gap depends on the machine: no
fixed number suits 32 cores and 8.

## Options

| rule | result |
| --- | --- |
| a fixed 15 ms | above |
| wait until the block before is executed, 50 ms at most | p99 371 against 449 ms, and 20.5 cores against 22.0. We had expected this to be enough. But a closed loop runs as fast as the CPU allows, so it still fills the machine |
| a multiple of the leader's own execution time | not built. That time grows with the gap, so the loop has two stable points and jumps between them |
| three times the usual wait from proposal to execution, up to 50 ms | chosen. At the best fixed gap on 32 cores, a block took about a third of the gap |

With the last rule and no tuning for the machine, p99 was 491 ms on 12 cores and 864 ms on 8. That is 15 to 20% worse
than the best fixed gap for each, which nobody would know to set.

A wait over 100 ms raises the gap again, to half of it. That is for slow links and for machines that are far too small,
where three blocks under way only queue behind each other.

## The floor

The gap never falls below the validator's `BlockInterval`. With 20 ms, p99 at 3,000 deals a second was 217 to 239 ms in
three runs, and 587 ms in a fourth that met a burst of disk writes. With 14 ms it was 215 and 234 ms, for about one more
core. We took 14 ms. The price is that a lightly loaded ledger makes up to 70 blocks a second.

## Large blocks are not a busy machine

On 42 machines of 4 cores, at 21,000 deals a second, every ledger sat at the 50 ms gap with half its cores idle. A block of
`cash` took 33 ms to execute because it held 50 ms of deals, and the rule read that as a shortage of CPU.

| rule | deals a second | p50 | p99 |
| --- | --- | --- | --- |
| as above | 21,000 for 55 s | 841 ms | 1,176 ms |
| a gap of at most 25 ms, and a [profile-guided build](speed.md#9-a-profile-for-the-compiler) | 21,000 for 35 s | 427 ms | 628 ms |
| leave out twice the block's CPU time, but keep the gap above half the whole latency | 22,000 for 60 s | not kept | `title` fell to 8 blocks a second, and 38,000 calls were in flight at the end |
| leave it out of both terms | 22,000 for 60 s | 635 ms | 2,002 ms |

A fixed 25 ms would swamp small machines. The third rule could run away: a leader near its limit took two gaps over each
block, so half of that was the gap again. The last is in use. It measures the thread's own CPU time, because on a crowded
machine the time on the clock includes the very waiting that should widen the gap. At 3,000 deals a second on 8 cores, the third
rule gave a p99 of 526 ms, where the old one had 556.

Not built: reading the kernel's figures of pressure or idle time. They are for the whole machine, and wrong for a validator that
is confined to a few cores.

On six machines that were far too small, we also tried widening the gap by the leader's wait for its peers' shares
([patch](paths/gap-from-certificates.patch)). See [separate machines](separate-machines.md): it made no difference that we could tell from noise.
