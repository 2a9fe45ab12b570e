# A leader that loses packets

## The problem

A leader that lost a tenth of its packets gave a worst second of 3 to 5 s, where the target is 2 s. It handed over after 8 s or more, or never.
Its kernel does not count what a firewall, a tunnel or the benchmark's proxy drops, so it had only its pings. A link has one of those in a second,
and a ping is one packet. A proposal is fifty, and nearly always loses some.

## The options

| option | verdict |
| --- | --- |
| Ping ten times as often | Not built. Each answer wakes a thread, which we calculated would add half to a validator's wake-ups |
| Go by how late the readings in shares arrive | Not built. They are small too, and they include the sender's sync and its waits for a core |
| Followers complain of a lossy link | Not built. That costs skipped slots, and the first seat would soon have the lead back |
| **Followers tell the leader what they lose to it, beyond what they lose to the median seat** | Kept. It covers a firewall on the leader's machine |
| **Followers tell it how much later a proposal comes than another follower's vote for it** | Kept. It needs no help from any kernel |

The leader takes the figure that f + 1 followers reach as part of its [handicap](steady-seats.md), so it hands over in the usual way, and at most a minority can limp.
The second measure counts only between distant validators, and from a mean of 10 ms. At first it had neither limit. Near followers also get votes once they have nudged,
so a burst on an uplink of 100 Mbit/s made an honest leader hand over, in seeds 7001 and 7007 of `TestWholeValidatorsUnderASharpBurst`. With a limit of 5 ms, so did a distant one in seed 7012.
The runs on 32 cores below came before those limits. With them, on eight cores at 1,000 deals a second, the lead moved after 2.7, 2.1 and 2.0 s in three runs.

We had feared that starved machines would look the same. On eight crowded cores, at 1,500 deals a second, the five healthy leaders were told of no delay in any of their 212
half seconds, and the lossy one of 125 and then 252 ms. On the same cores past their capacity, and under our first rule, 234 of 250 had none, and the worst had 182 ms. The bar rises with crowding, and the lossy leader's
was then over 250 ms, so it stayed.

Our first rule wanted a delay in two half seconds in a row. Most of the delay comes from rare timeouts of 200 ms, so three followers seldom had that together. Two of the last four now do.

## What it gains

These are three alternating runs of `calltree bench --name lossy-leader --rate 10000 --duration 20s` on a 32-core machine, with fresh seeds and no compiler's profile. The loss lasted
for about 10 s. Nothing was refused, and every audit passed. The second commit also has the two small changes that are named below.

| in ms, as the median and then each run | 02077f45 | 7984e031 |
| --- | --- | --- |
| the worst second's p99 | 3,455 (3,455, 5,300, 3,010) | 1,720 (1,720, 1,595, 2,303) |
| p99 during the loss | 2,888 (2,656, 3,969, 2,888) | 1,518 (1,518, 1,476, 2,180) |
| until the lead moved | 8,000, 9,400, never | 2,300, 2,100, 2,200 |

The median meets the target, and one run missed it. The first run of 02077f45 was slow before its loss too. In `longer-trip`, for 16 s at the same rate, 7984e031 had
a worst second of 1,411 (1,411, 1,418, 1,341), and changed no leader.

The other two changes are [saved gaps on crowded machines](light-load.md#a-second-look), which a busy ledger does not use, and [the order of a proposal's copies](votes-in-the-core.md#the-quorums-copies-first).

## Still weak

- A lossy first seat may be given the lead again after 30 s, and then takes another 2 s to lose it.
- We did not repeat the run with a real firewall rule. That case is shown only in virtual time.
- A full uplink may also let votes overtake a proposal. In virtual time, at 100 Mbit/s, a load of three quarters of the uplink changed no leader. One above it changed the leader seven times in 5 s,
  both with these reports and without.
