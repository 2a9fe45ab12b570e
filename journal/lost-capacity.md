# Shedding when capacity falls

## The problem

[The door](on-time.md) took calls past its limit while they came no faster than before. That is wrong when the load stays and the capacity falls.
On seven machines at 10,000 deals a second, with London cut off and one needed machine slow, about 8,500 were carried. p50 rose to 12 s, `cash`'s deals lost 37% and
`fx`'s 5%, and 25 s after the heal p50 was still 1.5 s.

`client/shedding_test.go` joins the real lanes to the real throttles of three roots, which share one bottleneck. It showed the same, from five causes.

| cause | now |
| --- | --- |
| The promise held until 5 s of calls were undecided, or 8 s without London | It ends once late trees have gone on becoming slower for four seconds |
| A queue that grew by under a tenth of the rate was learnt as the usual time, without bound | A drain measures the time with no queue, and lowers the usual one |
| The floor for cold starts grew with distance, to 20,000 calls on each root. That is 13 s of `cash`'s | It is 192 once the rate is known |
| Trees were allowed 1.8 s for wires that take 0.67 s in virtual time | They are allowed 0.8 s, or what the drain measures |
| Shedding ended 1.5 s after a refusal and a window tripled after 1 s, both within one slow tree. Each calm thus brought the next flood | Shedding outlasts the trees, and a window waits as long as its setbacks lasted, up to four round trips |

A backlog that grew by 15% of its rate also went oldest first until its calls waited for ten seconds. One that grows now goes newest first.

## What the model gives

The p95 of `title`'s trees, from 20 to 50 s after the change, with one seed. These are a model's figures, which say nothing of a real ledger's rates. Its trees all had one length for each root
when the first column was taken, and the constants were changed slightly after the second.

| 10,000 a second are offered, and | before | after |
| --- | --- | --- |
| a site is lost, and 12,500 can be carried | 1.0 to 1.1 s, none refused | 1.2 s in the last 5 s, none refused |
| a site is lost, and 9,700 | 5.0 to 6.3 s | 1.7 to 1.8 s |
| a site is lost, and 8,500 | 6.6 to 10.4 s | 1.9 to 2.3 s |
| no site is lost, and 8,500, with no retries | 4.5 to 5.5 s | 0.6 s |
| no site is lost, and 5,000 | 8 to 15 s | 1.0 to 1.2 s |

## On real processes

These are single runs of `tools/overload.sh 3500`, four at a time, each on eight cores of one machine. Its host was busy during the first minute, which the first two rows fell in.
The peak is an estimate, from surges that had committed 3,100 to 3,300 a second on time. "After" still had a tighter time for short trees, and a longer calm for near clients.

| check | before | after |
| --- | --- | --- |
| `shrunk`: half the cores, at 2,800 a second | 2,164 commits a second, with a p50 of 3.4 to 4.7 s | 1,647, with 1.2 to 1.5 s. Only 13% took under a second, and it still refused calls 5 s after the cores were back |
| `five-times` | | 3,029, and 57% on time. It still refused calls 3 s afterwards |
| `five-times-retried` | 2,916, and 98% on time | 2,704, and 94% |
| `twice-retried` | | 3,032, and 99% |
| `away` | | bystanders' p99 was 1,091 ms after the return |

On all 32 cores, `site-loss` at 10,000 a second for 30 s refused nothing, with a p99 of 1.7 s.

## Options

| option | verdict |
| --- | --- |
| End the promise sooner, by the size of the queue | Not built. A stall at the loss of a site leaves 3 s of calls, and they fit |
| Take busy machines for the sign | Not built. One slow machine on another ledger does not show |
| Give a root with short trees 0.24 s in place of 0.32 | Built and removed. In `five-times-retried` p50 fell from about 650 to 500 ms, but 7% fewer committed and no more were on time |
| Count a stall as trees becoming slower | After a stall of 5 s, the drain took half of a rate that was nearly nothing. A ledger with room to spare then refused for 45 s |
| Drain every ten seconds while trees are late | With a delay that nobody measures, each drain's refusals kept the shedding alive. It is now repeated only if the last one helped, trees are over 1.75 s late, or the rate has fallen again |
| Take the lowest lag as it comes | It dips whenever a crowd has just been decided, and choked a ledger whose trees are always slow. We take the lowest of its peaks |
| Let the measured time raise the limit itself | That is the halving which [failed before](on-time.md#queueing-or-distance). It bounds only the promise, so a surge gains nothing by it |
| Bound the promise by the geometric mean of the present and the former rate | Chosen. The further a root has fallen, the longer its trees may take, so none is starved |

## Still weak

- `tools/overload.sh` still fails `shrunk` and `away`.
- It takes 10 to 20 s from the loss of capacity until calls are on time again.
- Without a site, trees settle at about twice the time of the wires, and the root with the shortest trees loses least.
- The door went on refusing after an overload, and some drains left a queue. [Ending an overload](ending-an-overload.md) has both.
- A load that levels off up to 1.75 s late is taken for a delay, and is left alone.
- Calls with patience wait unsent until it ends. Only those with none are refused at once.
- Only the Go client paces its backlog when a root returns.
