# Thousands of clients

## The problem

The aim was 2,000 clients and 400 followers at 10,000 deals a second, for at most 1.25 times the p99 and the leaders' CPU of one client. At
49ce0d20 that run collapsed, with the driver on nine cores and out of descriptors.

We first blamed the count of connections and of writes. Mending those (the first four rows below) did not help: on 32 cores a quarter of the
deals were still refused, and the driver grew to 22 GB. Its profile was of handshakes. **The clients kept one another out.**

1. A client's first request goes to any seat, which names the leader. Its session with the leader then carries nothing signed, so it counts as a
   stranger's. A validator has 512 places for those, so the benchmark's warm-up had not held, and 8,000 sessions were dialled in the first second.
2. A session that failed, or was 350 ms late, made its client dial two more seats, and search all seven for handovers, each second.
3. Those handshakes pushed others out of the 512 places, and made more sessions late.

Only the first is the benchmark's. Any change of leader starts the other two.

## What was changed

| change | what it gains |
| --- | --- |
| A client hangs up on other seats while its leader answers, unless it needed them in the last 10 s | one session for each client and root, where six in seven had two |
| Participants' acknowledgements wait for a commit's last one | one write for a commit, where there was one for each participant |
| Past 400 sessions, heartbeats slow down, to 500 ms at 2,000. The root's own `applied` then waits for the next update | most heartbeats, and one more write for about half of the commits |
| A message of a session leaves in one write, with its prefix | one packet fewer for each request |
| A client that is told of slow heartbeats waits longer before it doubts, leaves or passes over a validator. It searches only after 3 to 10 s of failures. No client searches because a mere try at the leader failed | a steady crowd is served at the lower rates below |
| It remembers that for 30 s, since a new leader has few sessions at first. A session sets up only the methods that it uses | `kill-leaders` with 1,200 clients at 1,200 a second on eight cores: from 1,359 refused to none, and a p99 of 1.9 s, where 40 clients have 0.57. One run each |

The first four are counts, by design and by tests. They were not timed one by one. With 40 clients all this saves the driver about a tenth of its
CPU, and the validators' saving is within the noise.

The price is that a crowd notices a frozen leader after 0.55 s, where a few clients take 0.15. A liar can claim a crowd, and gains no more than that
and the later search. Clients of b4049aa6, and the TypeScript SDK, ask for no slow heartbeats.

## Figures

**The aim is missed.** A crowd now works on eight cores with four seats and few followers. On 32 cores, with seven seats and 400 followers, it still
collapses.

These are three alternating runs of 12 s on eight cores, with `--rate 1500 --seats 4 --accounts 20000`, fresh seeds and no compiler's profile. The
crowd is `--clients 1200 --followers 2`, which has 80 followers. Other work ran on the machine's other cores.

| in the order of the runs | p50 ms | p99 ms | the leaders' cores | the driver's cores |
| --- | --- | --- | --- | --- |
| 49ce0d20, the crowd | 5,356, 1,678, 2,706 | 11,971, 13,644, 9,461 | not measured | 2.53, 2.72, 2.48 |
| 6d7d8e98, the crowd | 276, 172, 432 | 452, 544, 713 | 1.78, 1.78, 1.71 | 1.75, 1.64, 1.84 |
| 6d7d8e98, one client | 152, 121, 175 | 218, 192, 503 | 1.42, 1.59, 1.30 | 0.48, 0.51, 0.45 |

So the medians are 2.5 times one client's p99, and 1.25 times its leaders' CPU. That last flatters the crowd. The driver shares the validators' cores,
which lengthens their gap between blocks, so they made about a third fewer. In one run with 2,000 clients and 40 followers at 2,500 a second, p99 was
1.17 s, none was refused, and the driver held 8,200 descriptors.

On 32 cores with seven seats, 2,000 clients and 400 followers, no run was good:

| deals a second, for 20 s | one client | the crowd |
| --- | --- | --- |
| 10,000 | p99 2.1 s; validators 18.9 cores, of which the leaders 3.5 | stopped after 65 s, with no report |
| 6,000 | p99 0.46 s; the leaders 3.7 cores | stopped after 65 s, in its audit |
| 6,000 | p99 0.32 s; the leaders 4.0 cores | 2% refused and 71% within 5 s; the leaders 11.8 cores, and the driver 8.7 |
| 4,000, for 12 s | not run | 0.4% refused and 86% within 5 s; the leaders 7.9 cores, and the driver 8.3 |
| 6,000, for 12 s, with eight threads for each validator | not run | 1.3% refused and 71% within 5 s; the leaders 12.1 cores, and the driver 9.2 |

We guessed that the devnet's four threads held the leaders back, and the last row shows that they did not. In the last two runs the driver's
descriptors rose from 12,000 to its limit of 20,000, so clients still turn to other seats, and then cannot dial at all. We have no profile of these
runs, and have not found what starts that, or why a deal costs the leaders over three times what it did on eight cores. Those runs had four seats
and a tenth of the followers. Profile the leaders there first, with the clients in several drivers.

## What a crowd still costs

A client that sends five deals a second has nothing to batch. So each deal has signatures of its own for every validator to check, and costs its
leader a read and two or three writes. In a profile of the four roots' leaders on eight cores, with 800 clients, half of their time was for clients:
11% in decoding and checking requests, 9% in making updates, 19% in the HTTP/2 server's own goroutines and system calls, and the rest in matching
and scheduling.

[Sessions over HTTP/1.1 in full duplex](paths/sessions-over-http1.patch), on 44207b4e, need no goroutines but their own. In one pair of runs the
leaders took 1.61 cores for 1.74, where one client took 1.42, the driver 1.25 for 1.46, and p99 was 314 ms for 404. It was not kept. It has no pings
to find a host that has lost power, `Show` needs a second connection, and older validators refuse it.

After that come the pings of idle sessions, about 1,500 a second by our estimate, and the followers. Each asks all seven validators for their health
with every page, which is 7,000 requests a second.

## No waiting between a block and its client

A deal spends over 100 ms between its decision and its client knowing, so we stamped the updates. This was `four-sites` at 1,200 a second on
eight busy cores, with 40 clients.

| mean ms | |
| --- | --- |
| from the block's time until its leader publishes it | 121 |
| until the client has read the update | 5.7 |
| until it has checked it, and called back | 2.1 |
| from a commit's last acknowledgement until the client has checked it | 6.0 |

No timer is on that path. A block's time comes from clock readings that were signed before it was proposed, so the first row has their age, and
all of ordering, executing and certifying. The wait until a deal is applied is the participants' own block.
