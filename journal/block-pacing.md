# How often a ledger makes a block

## The problem

A block has a fixed cost on every validator, whatever is in it: about 3.5 ms of CPU on a small machine
([the roofline](block-path.md#the-roofline-of-a-block)). A ledger that makes blocks as fast as it can therefore fills any
machine, and a full machine makes every deal slow. The best gap between blocks is about 15 ms on 32 idle cores and about 85 ms on
six 2-core machines, so no fixed number will do, and an operator would not know which to set.

## What to measure

The runs below are on six 2-core virtual machines with 42 validators and BLS, with the driver elsewhere. Each is one run of 20 to
40 s. The machines differed in speed by up to a factor of two, and that changed from minute to minute, so runs of one build differ
by a fifth in p50 and by half in p99. Other work on the cost of a deal landed between the rows. Only the large differences mean much.

| the gap follows | deals a second | result |
| --- | --- | --- |
| three times the leader's wait from proposal to execution, up to 50 ms (84d74fa) | 1,000 | p50 4.1 s. The gap stood at 50 ms until queues existed, so it settled at a full CPU. |
| the same wait less distance and size, up to 150 ms | 1,500 | p50 1.1 s, p99 2.2 s. Ledgers with a lucky leader made 27 to 35 blocks a second and took the CPU, and the others sat at 10. |
| the time spent waiting for a core, divided by the time spent running | 3,000 | p50 732 to 865 ms, p99 1.1 to 1.7 s. Cheap ledgers wake often and run briefly, so they had the widest gaps. |
| the same with half the gain | 3,000 | p50 1,003 ms, p99 1.9 s. The slowest machine was 2% idle. |
| **the wait for a core at each turn, times 100** | 3,000 | **p50 720 ms, p99 1,116 ms**, 25 to 44% idle. All ledgers made 12 to 14 blocks a second. |
| the same, in an earlier and shorter run | 3,000 | p50 1,188 ms, p99 4.4 s. The busiest ledger's leader was on a machine that was very slow just then. |
| the same, times 60 | 3,000 | p50 726 ms, p99 1,273 ms, 9 to 43% idle, 17 to 20 blocks a second. |
| the same, times 100 | 500 | p50 453 ms, p99 600 ms, 39 to 56% idle, with a gap of 50 ms. |

We first expected the latency of a block to be the right signal, since it is what a client feels. It has three faults. It depends
on where the leader happens to run, so ledgers that share machines do not share them fairly. A leader that gathers the votes can
draw it out, and so win itself longer timeouts. And distance and the size of the block must be guessed and subtracted.

The kernel's count of each thread's wait on the run queue has none of those faults. Unlike the machine's idle time, it is also right
for a validator that is confined to some cores or to a quota. The validators tell each other when theirs has changed by a quarter,
and each takes the third highest. That is the slowest seat that a quorum needs, and two liars cannot move it. The gap is a plain
function of an average over about a second, so there is no integrator that could swing.

The optimum is flat: gains of 60 and 100 gave the same median. We took the one that leaves more idle, since a slow minute on one
machine then hurts less. After the bad run we also let a leader resign when it takes twice as long as its followers, where it had
been three times. We have not seen that minute again, so we do not know that this cures it.

We had assumed that the wait is near zero where cores are idle. It is not. On a 32-core virtual machine with 26 cores idle, a thread
still waited 0.23 ms at each turn, so 100 deals a second ran at a gap of 37 ms with a p99 of 308 ms. Below 0.8 ms, which is where the
small machines settle, the wait therefore counts in proportion to its cube. That gives 16 ms there and leaves the small machines as they
were. The price is CPU: a lightly loaded ledger on a large machine makes about twice as many blocks as it did with the plain rule.

[Later runs](leaders-first.md#the-gap) showed that contention hardly falls once the gap is wide, and changed its upper limit.

## What follows from the gap

Every wait in the block path, the allowances by which a leader is judged, and the engine's timeout are multiples of the gap and the
round trip. They use the gap without its upper limit of 100 ms. Machines that are all equally starved therefore slow down together,
and find no fault with each other. Before this, a fixed gap of 100 ms changed leaders 1.7 times a second.

## The floor

The gap never falls below 14 ms. With 20 ms, p99 at 3,000 deals a second on 32 cores was 217 to 239 ms in three runs of an earlier
design. With 14 ms it was 215 and 234 ms, for about one more core.

## Large blocks are not a busy machine

On 42 machines of 4 cores, at 21,000 deals a second, the first rule held every ledger at 50 ms with half its cores idle. A block of
`cash` took 33 ms to execute because it held 50 ms of deals, and the rule read that as a shortage of CPU. The present rule does not
look at how long a block takes, so it cannot make that mistake. We also once widened the gap by the leader's wait for its peers'
shares ([patch](paths/gap-from-certificates.patch)), which made no difference that we could tell from noise.

A ledger whose own queue has work left over is a different case. Its next block will be full however soon it comes, so a gap would
only lower its rate. Those blocks go with no gap, but one at a time. With three under way, a bystander's call waited behind them all,
and its p99 passed 1 s. With one, it was 275 to 324 ms beside three kinds of heavy neighbour, and no leader changed.

## Still weak

- Only Linux reports the wait. Elsewhere the gap stays at 14 ms, and only the window of three blocks slows a ledger down.
- The gain of 100 was chosen on one kind of machine, with validators that run as batch tasks.
- On small machines a step of a deal takes about one gap, and only half of that is the gap's own wait. The rest is execution that waits
  for a core, so the next gain must come from the cost of a deal.
