# Broken, lossy and flapping links

[The design](../docs/design/links.md) says what was built. All times here are from a busy machine unless they say otherwise.

## What TCP did to a link

`kernel_test.go` in the mesh joins two validators by real sockets, with packets of 1,500 bytes and nftables, on Linux 7.3 with BBR. That
kernel had no netem, so the round trip was nearly zero. Each end sends a message every 20 ms.

| 12 outages of 0.6 to 4 s, with messages of 20 KB | 356aa418 | with the stalled connection dropped, and quick dials |
| --- | --- | --- |
| until a new message arrives: median, and worst | 2.1 s, 3.3 s | 40 ms, 161 ms |
| old messages ahead of it | 30 to 378 | 8 to 20 |

A second run, of the final code, had a median of 49 ms, a worst of 168 ms, and 7 to 30 old messages.

| 10% of packets lost each way, for 20 s: p50, p99 | 200 bytes | 100 KB |
| --- | --- | --- |
| 356aa418, with the system's least timeout of 200 ms | 0.1, 595 ms | 4,105, 8,687 ms, and it carried under a third |
| a least timeout of 50 ms, two runs | 0.1, 77 and 100 ms | 185 and 213, 561 and 898 ms |
| 10 ms once the link has lost 1%, two runs | 0.1, 39 and 42 ms | 28 and 29, 334 and 536 ms |
| the same, with loss read once a second, as now; one run | 0.1, 51 ms | 29, 1,358 ms |

10 ms is not the default, because Linux then also sends acknowledgements within 10 ms, which costs packets on every link.

| option | why not |
| --- | --- |
| Doubt any link that is silent for 300 ms | A frozen peer, or one behind a large message on a slow uplink, would lose its connection again and again. Only the system knows whether packets are acknowledged. |
| `TCP_RTO_MAX_MS` | It cannot go below 1 s, and the backlog would still arrive. |
| QUIC | It backs off in the same way, and b4049aa6 would still need TCP. |

With whole validators on hosts of their own, two of a ledger's four seats went away five times, for 0.7 to 3.6 s. Deals had a p50 of 472 ms and
a p99 of 3.9 s, against 1,724 ms and 8.4 s at 356aa418, in one run each.

The devnet's proxy hides all of this from the system, so its workloads show none of these gains, and `link_loss_ratio` is 0 there.

## Going round

These were weighed and not built.

| option | why not |
| --- | --- |
| A tunnel through the relay, with TLS inside it | It reuses the greeting, but takes four round trips to set up, and the simulator could run only the choice of relay. |
| Every seat floods its table of links | Liars can claim any link, so each path would still need a check from end to end, and there are very many paths. |
| Keep each message until it is acknowledged, and send it again by a relay | Every link would need acknowledgements, and a peer that is only overloaded would be sent everything twice. |
| Sign each relayed message | A node key may be in a hardware module, and the relay could still drop the messages and pass the pings. |

In virtual time, `cut-seat-links` at 50 deals a second, seed 1, had a p99 of 5,147 ms from 5 s after the cuts, and 291 ms with detours. It is 276 ms with no cuts.

On processes, that workload ran at 3,000 a second on a quiet machine of 32 cores, once for each seed. It cuts a tenth to a half of all links for 10 s.
73a5430f lacks the other changes of this release too. The candidate had all but the last two rows of the next table.

| seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 73a5430f: refused | 3,895 | 3,191 | 0 | | | | | | | |
| 73a5430f: p99 from 5 s on, ms | refused | 8,475 | 970 | | | | | | | |
| detours: p99 from 5 s on | 719 | 590 | 453 | 850 | 765 | 576 | 611 | 499 | 463 | 1,382 |
| detours: p99 of all ten seconds | 2,154 | 1,765 | 977 | 2,060 | 4,170 | 1,571 | 1,462 | 1,087 | 1,355 | 2,790 |

With detours none was refused, and every audit passed. The added wires of these sets were not worked out. On eight crowded cores at 1,500 a second,
where p50 was 1 to 1.6 s before any cut, an earlier build fell far behind in both runs, and one refused 1,432 deals, mostly after the links were mended.
Relaying doubles the messages of a cut link, and the proxy breaks 350 connections at once when it heals. That run's cause was not isolated.

`TestCutLinksCostOnlyTheirAddedWires -cuts 200` gave no halt. In 183 sets the slowest call was within the usual plus 1.5 times the added wires. Sixteen
missed that by under 10 ms, and one by 29 ms. All were within one gap of it, given the seat that led.

### What the first version got wrong

| mistake | what showed it | cure |
| --- | --- | --- |
| Rounds of seeks grew by a quarter, so that chains would be found | 75,000 packets in 6 s with a site away, beside 190,000 messages in the whole run | Rounds double, and a relay keeps a seek until it has a route: 24,000 |
| Links that were still being dialled counted as down | 400 detours in a cold start | A new link has 3 s |
| Every route was checked five times a second, and compared with others every 3 s | 135,000 packets for 23,000 relayed messages | Checks ride with messages, and reviews grow rare: 112,000 |
| A chain's outer stream waited for its check when an inner one changed | a gap of 1.6 s | The receiver reports a missing letter at once |
| Relays were asked to search only if there was no route at all | 2 of 200 sets kept a route three times too long | They are also asked while the route is much longer than the link was |

Two liars that are much the quickest relays made messages late for 1 to 9 s of three minutes, in which each end also restarted once.

## Reading many sockets in one step

It was not built. Each link keeps its own reader, because a peer's budget works by keeping that reader waiting, and TLS can only be pulled.
The read that finds nothing costs about a microsecond, so the cost is in the writes and the wake-ups, which only fewer messages remove. A
round trip is now read without a lock or the clock, where that had been 0.6% of a block. Asking the system about every busy link at every tick was 1.2% at
300 deals a second, so it is now asked once a second unless the link is silent, and the router is not stepped while all links are well.
Those two gains were not measured. A pong is still a write of its own, at 0.8%: if it waited, the round trip would be wrong.

## The rules in detail, as of 0.7.0

1. When a link is down or loses 5% of its packets, the sender asks each of its neighbours to pass a question to the other end.
2. The other end answers each, and says whether it still hears the sender directly. If it does, it is only slow, and nothing changes.
3. The sender takes the quickest way, counting each percent of loss as 10 ms. It changes again only for a way that is a third better.
4. A relay sends by whatever way it has itself, which may be another detour, up to twelve deep.
5. The sender returns to the direct link once that has been well for a second.

A busy link is gone round about 1.5 s after it is cut, and each further relay in a chain adds up to half a second. Messages may be lost
at each change, as they are when a connection breaks, and the protocols above send them again. `health` still fails while the direct link is down.

A relay can therefore only delay or drop. The sender puts a check among its messages every 500 ms, and leaves a relay that has not passed it
within 400 ms and three round trips. That relay's next offer counts as 100 ms slower, which doubles with each failure up to 1.6 s. One
failure is forgiven each minute.
