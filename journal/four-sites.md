# Where a deal's time goes on four sites

## The problem

On 397c831, a deal over London, Frankfurt, Amsterdam and Virginia took 1.6 s, and nobody could say why. One delay between all validators, which was all that
`bench` and the simulator had, hides what matters there: where the leader is, and how far its fifth vote.

## Two tools

| tool | tells | cannot tell |
| --- | --- | --- |
| `go test ./internal/scenario/virtual -v` | message delays and waits, exactly, in seconds on any machine | what load costs, since a block's work takes a fixed time |
| `bench --name four-sites --account` | each leader's phases beside the wires, and a deal's stages | what TCP does over distance, or a client's own distance |

An outage could have been a pause of the site's processes. We keep them running, cut off from peers and clients, because their timers then go on firing, as in a real partition.

The proxy adds 0.3 to 0.7 ms to a delay, which `bench` reports. It is not cheap: its own code was a third of the driver's 1.9 to 3.3 cores, and the scheduler that wakes it another
quarter. Reusing its buffers removed a copy that had been a tenth of the driver. One polling thread might save most of the scheduling, but would work only on Linux. We did not build it.

## The wires

A deal is seven blocks, each followed by a crossing: five that run its methods, the decision, and the participants' apply. On the wires a hop is the proposal, the votes
to notarize, and the shares to the next leader (`geography.Hop`).

| leaders | a hop | a deal |
| --- | --- | --- |
| in London | 23 ms | 161 ms |
| in Frankfurt, without London | 97.5 ms | 683 ms |
| all validators 80 ms apart | 120 ms | 840 ms |

## The account

Each row adds one kind of cost to the one before. The rows are of different commits, from before previews and parallel execution, so their differences are estimates.

| p50 in ms | four sites | without London | how it was measured |
| --- | --- | --- | --- |
| the wires | 161 | 683 | calculated |
| with the waits for blocks | 258 | 783 | virtual time, 200 a second, 3866a4e1 |
| with a block's fixed work | about 370 | | the calm seconds of one run at 3,000 a second on a shared machine, 54cfb859 |
| with the work of 10,000 a second | 542 (540 to 565) | 1,971 (1,948 to 2,119) | three runs on a quiet machine, 23 of whose 32 cores were busy; 99dcfb61, which has one open slot |

In the last row a hop on four sites is 77 ms. By the leaders' means, it waits 10 to 20 ms for a block to open, 2 to 5 for the check, 30 to 37 until the block is final, and 2 to 14 to
execute. The rest, about 20, is hashing, signing, the sync of the digest, the crossing and the join, which no metric parts. Execution overlaps the last votes, so that rest is a lower bound.

Without London, which was silent from second 2.4 to 9.6 of 12, `cash` and `title` made under ten blocks a second. Their inputs waited 55 to 64 ms for a slot, and a block took 29 to 44 ms to execute.

**The door set p99 in both.** On four sites, the slowest 2% of deals spent 500 to 890 ms before their first block, where the quicker half spent 7. In a later run such deals
were in the first seconds, so we take the cause to be the throttle's cold start. Without London the slowest tenth spent 1.6 to 3.5 s there.

The client's side is small: 1 ms until the SDK has a deal, 7 more until the time of its first block, and 1 to 2 for the leader to publish a block. The largest cost that it had was
[waiting for the root's word](applied-early.md#taken-out-and-put-back).

## Other traffic

These are single runs at 3,000 a second on a shared machine. No deal was refused, and every audit passed.

| | p50 ms | p99 ms |
| --- | --- | --- |
| `regions` | 473 | 750 |
| `hot-row` in regions | 516 | 988 |
| `hot-dry` in regions | 618 | 1,166 |
| `pause-leaders` on four sites, where each frozen leader stopped its deals for 0.8 to 1.2 s | 431 | 1,741 |
| `hot-row` on four sites | 371 | 661 |
| the same, three minutes earlier, when the validators used half as many cores. We blame other work on the machine, but did not prove it | 4,186 | 7,277 |

## Wrong guesses

- **Applying the layout when the load begins is the same as starting there.** Validators remember that a peer has been near, and on crowded cores they then took 17 ms for near too.
  A layout at 0 ms is now in force before they start.
- **Hashing a block's leaves explains the long `certify` of `cash`.** It is under 4% of a leader's profile.
- **A run of 30 minutes will not fit in the driver's memory.** The audit of a made-up history took 290 MB for 0.3 million deals and 871 MB for 1.8 million, at 37 µs a deal. That
  comes to about 7 GB and eleven minutes of CPU for 18 million. We have not run that many. The audit now reads its two files on other cores, which we have not timed.
