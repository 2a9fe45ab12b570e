# Four sites on separate machines

## The questions

1. With European leaders, one machine gives a p99 of 0.6 to 0.9 s at 10,000 deals a second. Seven machines were over twice as slow. Why? The fault proxy delays bytes and not packets,
   so TCP's windows never meet the distance, and our kernel has no `netem`. Only separate machines can show it. The least that will do is seven of eight cores, and one for the clients.
2. The target is stated for those machines. What do they give, with all four sites and without London?
3. On one machine, a site that returns takes its CPU from the others, and no machine is slower than the rest. So only separate machines can show whether the roll call and leaping
   shorten London's loss and return, and which changes help when one European machine has a slow spell.
4. The target holds after any one site returns, and only London has been cut. What do the other three give? And do the ledgers still collapse when a machine that every quorum needs is slow?
   One machine cannot carry 10,000 deals a second through the proxy and also have one slow eighth.
5. One target is stated for six machines of two cores. What do they give today?

All figures here are of the standard mix at 10,000 deals a second, on AMD EPYC virtual machines whose traffic went through tunnels, with packets of up to 60,000 bytes.

## It was not TCP

At b9b683d4, with Virginia cut off so that every leader was in Europe, p50 was 0.59 s and the seconds' p99 was 0.6 to 1.0 s. So these machines were no slower than one machine had been,
and the earlier 0.7 to 1.5 s did not come again. What we did find was this.

| suspect | what we saw | verdict |
| --- | --- | --- |
| Uneven machines | The same block took 4.5 ms to execute on one machine and 13.6 on another, which lost 22% of its time to its host. With five seats in Europe, a near quorum needs every one of them | The slowest European machine sets each hop. This is the likeliest cause of the earlier figure, though we cannot show that |
| The tunnels | They took about 0.75 of a core on each machine | Theirs, and not ours |
| The leader's door | For each batch of calls it worked out its whole health, and derived its BLS public key to do so. That was 14% of a leader's CPU | Fixed in 8076d224 |
| Receive windows | They limited under 0.5% of the busy time, on average | No cause |
| BBR | Some links across the ocean were caught with a window of four packets, where they usually had eight to ten in flight | We were sure of this one, and wrong |

With leaders in Virginia, Cubic gave a p50 of 1.39 s against BBR's 1.5, in one pair of runs. We then wrote [the change](paths/no-bbr.patch). But without London, where every link matters,
the median second's p99 was 1.13 s under Cubic and 1.11 under BBR. So it was left out. Four packets hold 240 KB here and 6 KB on an ordinary network, where it may still matter.

## What losing London showed

London was silent for a minute, on three sets of machines. Each figure is the median of the seconds' p99s in one run, unless it says otherwise.

| | A: fb6b19e2 | B: fd96ad17 | B: 801caef7, twice | C: 2d068a52 | C: cc7c8982 | C: df8b5163 |
| --- | --- | --- | --- | --- | --- | --- |
| all four sites | 0.56 | 0.82 | 0.77 and 0.76 | about 0.75 | 0.56 | 0.64 |
| without London | 1.11 | 1.34 | 1.43 and 1.75 | a tenth of the run was refused | 1.31 | 1.55 |
| the worst second at the cut | 3.2 | 2.9 | 5.5 and 3.1 | | 4.2 | 3.15 |
| seconds from the return until p99 is under 1 s | 11 | 20 | 13, and over 25 | over 25 | 12 | 7 |

Placed leaders, open slots and "applied" from the participants had all landed, so these runs do not part their gains.
Without London a leader took 10 ms to wait for a block, 105 to order it and 7 to execute it. On the quicker machines the steady state was near the wires, and every miss was at the cut or the return.

| what we saw | cause | since |
| --- | --- | --- |
| 8,929 deals were refused, though `cash` was silent for only two seconds | Its peers suspected it. The Go client then released 128 held retries in each deal's time, which is 128 a second at that distance, so their patience ran out | 6e444fd7 releases them in proportion to the load, and 54e36aac replaces the leader sooner. The three later runs refused none |
| p99 was 2.7 s, ten seconds after the return | `title` moved its lead three times for small gains, while London was catching up | 71740db6 holds such moves back. The two later runs were still slow to recover |
| London took over ten seconds to count again | A minute's blocks had been pruned, so it fetched a snapshot and replayed from there | Replay is only about two and a half times as fast as the load, so a seat now copies the changes |

The two runs of 801caef7 were worse than that of fd96ad17, on the same machines an hour earlier. The commits did not alternate there. On one 32-core machine they did, three times each, and
`site-loss` had a p99 of 1.62 s (1.62 to 1.89) with the later code, against 1.85 s (1.81 to 2.29). So it was most likely the hosts that had changed.

### The collapse of 2d068a52

One Frankfurt machine lost a fifth of its time, and every quorum needed it. The ledgers carried about 8,500 deals a second, and the rest queued until p50 was 12 s. That one run showed five things.

| what we saw | cause |
| --- | --- |
| Both London seats of `customs` stopped with another state | [A checkpoint left out a waiting reader](bugs/parked-guess-lost-in-restart.md) |
| Leaders changed a dozen times | Followers blamed them for a slow follower's shares |
| Every deal took a block more | [The change log hid the participants](bugs/change-log-hid-participants.md). df8b5163 still had this, so it cannot be compared fairly with cc7c8982 |
| 150,000 calls were in flight | The door went on taking calls at the rate that had once fitted |
| The audit reported 954 stale reads | We took these for real. But the network ran version 1 of the contracts, and with no final state the audit expected version 2's keys. So on all these runs, reading back a declaration or a policy checked nothing. The script now founds version 2 |

With those fixed, c62c5ae0 gave [the figures in the manual](#the-figures-that-the-manual-gave-for-these-machines) on the same machines.

## The other sites, and the cause of the collapse

Each row is one run of d972b69a, with the site silent for a minute. The machines lost up to 55% of their time to their hosts.

| silent | a usual second's p99 | the worst at the cut | under 1 s after the return | what else happened |
| --- | --- | --- | --- | --- |
| Amsterdam | about 1.0 s | 2.2 s | 2 s | |
| Virginia | about 0.5 s | 0.5 s | at once | 2.4 s while a London machine lost half its time |
| Frankfurt | about 1.2 s | 2.0 s | 17 s | after 39 s it rose to 4 s, and 472 deals were refused |
| Frankfurt again | about 1.3 s | 2.1 s | 13 s | it collapsed while a Virginian machine lost over half its time, and 15,473 deals were refused |
| London, with a Frankfurt machine's validators stopped for 6 ms in every 20 | about 1.1 s | 3.7 s | 4 s | |

We first took the collapses for a plain lack of CPU. But the slow machine's validators had chosen a gap of 70 ms, while their leaders kept to 21. A distant block costs a validator about 7 ms whatever it holds,
so over half of that machine's work was the fixed cost of blocks. The pace follows the highest contention but f, and the two silent seats still counted with their last, low figures. So the one crowded seat
was passed over, though every quorum needed it.

| option | verdict |
| --- | --- |
| Follow the most crowded seat that signs every certificate | Not built. One quick liar could then lengthen the gap |
| Count a silent seat as endlessly crowded | Not built. A liar could then stretch every timeout while an honest seat is down |
| **Count a silent seat as calling for the greatest usual gap, like one that has not reported yet** | Chosen. Liars and silent seats together must still be over f to move the gap |

Only distant validators apply it, because near ones send their shares to the leader alone, and so could not agree on who is silent.

Three alternating pairs of 50 s ran without London. One Virginian machine's six validators were confined to three cores after 20 s, and to two after 34.

| | before | after |
| --- | --- | --- |
| the worst second's p99 on three cores, s | 2.1, 1.5 and 1.4 | 1.5, 1.4 and 1.9 |
| the same on two cores | over 10, over 10 and 9.0 | 2.0, 1.9 and 2.0 |
| deals refused, of 502,066 | 6,997, 16,827 and 0 | none |

The hosts happened to take more time in the first two runs of the old code. In the third pair they took about the same.

That raises the bar, and does not remove it. In one of [four later runs](#the-figures-that-the-manual-gave-for-these-machines), a Frankfurt machine took five times as long as its neighbour to execute a block, and was 7 s behind before London went.
The ledgers stood still until it had caught up. With a gap of 70 ms they then carried about 6,500 deals a second, and about 4,500 once a Virginian machine was as slow. The door refused the rest, but what it took was late.

## Six machines of two cores

Three runs of 7d7bad76 for a minute, from a cold start, had a p99 of 746, 494 and 519 ms at 3,000 deals a second. So the aim of 500 ms is missed. In the first, a hop at `cash` took 15 ms of waiting for a block,
3 of checking, 12 of ordering, 7 of executing and 9 of certifying. Its slow seconds came when two machines were crowded at once.

## Thirty minutes

`title`'s validators stayed between 580 and 710 MB. Four of `cash`'s grew from about 380 MB to between 620 and 930 in twenty minutes. On the largest, 268 MB of the live heap were records that threads had made in trials.
A full pool dropped a record without wiping it, and an ended tree still leads to the next one. So an old trial could hold a long chain. Pools now wipe every record. We found that by reading, and a second long run, of 13b746c0, kept `cash` under 580 MB.
The first run, of 138bf541 on set B, had a p50 of 0.69 s and a p99 of 1.11 s.
Each thread also has pools of its own, of 8,192 records of each kind, which may explain up to half of it.

## The figures that the manual gave for these machines

One run of 13b746c0 lasted 30 minutes, with a p50 of 0.50 s and a p99 of 0.97 s. 55 of its seconds had a p99 over 1 s, and the worst had 2.2 s. In these runs of 2a57dfd2, one site was silent for a minute.

| silent | a usual second's p99 without it | the worst second as it goes | under 1 s after its return | refused |
| --- | --- | --- | --- | --- |
| London | 1.1 s | 1.6 s | 4 s | none |
| London | 1.0 s | 3.2 s | 7 s | none |
| London, while two other machines lost half their time to their hosts | over 10 s | over 10 s | 34 s | a quarter |
| Frankfurt, while all the hosts were busy | 1.3 s | 2.5 s | 18 s | none |
