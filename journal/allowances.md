# Allowances, and when to shed

## The problem

[The old shedding](ending-an-overload.md) began at the first refusal, and the door and the client each guessed at the other. Over four sites on
32 cores, a jump from 5,000 to 20,000 deals a second refused 59,000 to 90,000 of them. In one run with no fault at all, a slow cold start began
`title`'s shedding, which then fed itself to the end. Two things caused that.

- A short queue carries less than a long one, since blocks have a fixed cost. So a load between the two rates kept its own overload alive.
- A lane judged its backlog by its rate from before the jump, and so sent its newest first from the first moment.

## The rule

The door states an allowance, and clients say how long their oldest call has waited and how many they keep back. A root is overloaded only
while the oldest cannot be on time *and* the demand is more than it has carried. Thirteen named constants are left of the 25, though several times are
small multiples of those. The rule for one
member's [flood](overload.md#a-flood-and-a-large-customer) is unchanged, since it serves another promise.

## What was tried

The model is `client/shedding_test.go`, where real lanes meet real throttles.

| step | result |
| --- | --- |
| Drain at the start of an overload, and take the trees' time then as their own ([patch](paths/drain-and-measure.patch), on 73a5430f) | Roots drain at different times, so each measured the others' queue. At five times the capacity, trees stayed at 2.2 s |
| End an overload by the demand, and keep 60% of the rate | Trees took 0.4 to 0.7 s. Kept |
| One time for all roots | The root with short trees took nearly all. Each now has a multiple of its own usual time, and more as its calls wait |
| Count the queue inside the ledgers as lateness | On processes, one crowd of trees passed for an overload 1.7 s into a jump. Removed |
| Let the limit follow each crowd of decisions | On processes, 5,000 calls travelled together, again and again. Room is now given out at twice the rate |
| Believe the measured round trips | On a starved machine they grew from 0.3 to 6 s with the queue, and raised the limit. They may no longer grow in a surge |
| Leave stalls out of the slow rate | It read 6,500 where 4,200 was true, once calls travelled in crowds. Removed |
| Save only half a second of the promise | The loss of a site held calls back. Removed |

Three mistakes showed only on processes. A client forgot its allowance when answers came from a validator that it had left. Small members had
no bound at the door. And the free room was shared among the members that had the most calls, so forty with backlogs were each offered all of
it. Their calls bounced, and a call that has been sent must be followed, so deals with no patience took 20 s. The level now counts everyone who
waits.

## On processes

These are single runs. The first two rows are on 32 cores, against aa38808b, **before those three mistakes were mended**. That machine carried
about 11,000 deals a second, so no rule could have met the target for the jump.

| | before | after |
| --- | --- | --- |
| `jump` to 20,000: refused; the other members' p99 | 89,933; over 1% refused | 31,448; 3.5 s |
| `sick-flap:frankfurt` at 10,000: p99 in the trouble; within 5 s | 7.2 s; 96.9% | 4.6 s; 99.6% |

At that stage `swamp-once` had 0.5% of its commits within 1 s, where the old rule had 98% in another run. After the mends, `five-times` at
`--rate 700 --seats 4 --patience 0` ran on three cores of a busy machine. From its tenth second 1,100 were applied a second, 92% of them within
1 s of their last sending, and p99 was under 1 s again a second after its end. On eight cores with seven seats and `--rate 2000`, about 2,400 were
applied a second, and p99 was under 1 s again 2 s after the end. Nothing was run on 32 cores after the mends.

## Locks

`locks_per_root` is unchanged, and no hold was shortened. Calls wait before they take any lock, and trees that are held to under a second
stay within the cap at 20,000 a second. Trees that a fault makes take 2.4 s reach it at 10,000, whatever the door does.

## Many clients

They have [a file of their own](many-clients.md).

## Sharing between roots, and long wires

The first version of the rule left three faults. On seven machines `jump` refused 11,947 deals, all at `title`. At five times the capacity,
thousands of the deals that were taken took over 5 s. And in the model, a lost site left one root's calls waiting for 9 s.

**The model had been too kind.** On those machines trees took 0.22, 0.30 and 0.68 s at 5,000, 10,000 and 17,000 a second. That is a fixed
time plus a time for each call in flight, where the model had a sharp knee. With `likeSevenMachines` it shows the same refusals.

| fault | cause | now |
| --- | --- | --- |
| Only `title` was refused in a jump | The floor for cold starts was the same for every root, so `fx` and `cash` were hardly held. Their deals took at most 3.4 s while `title`'s took 10.5 s. No deal was refused for the cap on locks | In a surge the floor is in proportion to the demand. A root's time grows with its unmet demand as well as with its waits, and the pace follows a rate that is rising |
| Calls were refused after the jump had ended | The lane went on sending its newest first, although none of those could be on time | The room that timely calls leave goes to the oldest |
| Deals over 5 s as a flood began | They had waited for nearly 4 s, and deals then took 2 s, where the rule assumed one | A queue that is too long is shed after 2 or 3 s |
| Waits of 9 s without a site | The rate was averaged over less than a tree's time, so the limit swung and all calls travelled in one crowd. The lane then saw no steady growth, and sent its oldest first. Nor did it see growth below an earlier peak | Averages and the pace lengthen with the wires. The peak is forgotten while a lane is overrun |
| A quarter of the load was shed for good after a stall without a site | Trees were allowed only the time of the wires, so the limit could not grow. The stall's own queue passed for lost capacity | Long wires are stretched, and the signs of an overload must last longer over them |

| in the model, with 2 or 3 seeds | 49ce0d20 | after |
| --- | --- | --- |
| a jump, with room for 20,000 a second at most: refused | 0, 15,613 and 12,161 | none |
| the 90th percentile of the three roots' waits in a jump, in s | 3.6, 0.3 and 1.5 | within a factor of 1.5 |
| a site is lost with 15% of the capacity: the worst median wait, over six seeds | 9.4 s | under 1 s |
| a stall of 3 s, and then trees of 1.6 s: decided a second, of 10,000 | 7,800 | about 10,000 |

These are single alternating runs on 32 cores, with 30,000 accounts and no compiler's profile. The changes were not timed one by one on
processes. "After" did not yet shed at 3 s, which concerns only milder overloads. Every audit passed.

| | 49ce0d20 | after |
| --- | --- | --- |
| `jump --rate 15000`: refused; within 5 s | 18,969; 76.5% | none; 100% |
| the other members' p99; p99 under 1 s again after | 1.58 s; 1.9 s | 1.67 s; 2.9 s |
| `swamp-once --rate 9000`: the slowest deal that was taken | 5.6 s | 4.8 s |
| from its tenth second: applied a second; within 1 s | 8,331; 100% | 9,241; 100% |
| `sick-loss:london --rate 8000`: refused; p99 | none; 2.2 s | none; 2.6 s |
| waited for the host in those three runs, in s | 14, 7, 2 | 5, 4, 13 |

So the host favoured the new rule in the jump, and the old one in `sick-loss`.

On eight cores of a crowded machine, three times the peak with no retries had 87, 92 and 93% of its commits within 1 s, against 70% in one run
of 49ce0d20. A fourth run had 1.5%, with a median of 2.3 s, while the machine was at its busiest. It was not traced. Starved validators measure
longer round trips, and the rule now stretches those, which may be the cause. In one pair of runs of `flood` there, the other members' p99
fell from 4.4 to 0.7 s, and the flooder committed 44% less.

| tried, and not kept | why |
| --- | --- |
| Drop the floor as soon as a surge makes trees slow | The model liked it. On processes the rate was not yet known, so the limit never found it: 2,521 were applied a second, against 6,076 |
| Shed calls with no patience after 2 s whenever the queue is over 4 s long | On processes it refused 15,000 deals while the rate was still rising to meet them |
| Turn to the newest first just as early for calls with patience | A jump that only just fits lost up to 5,800 more calls in the model |
| Take a root's best rate early in an overload as what it can carry | The queue that it was draining passed for capacity, so overloads ended at once |
| Measure the trees' own time by slow averages | It took so long to fall that half of the cores left trees at 4 s |
| Let the whole usual load in again every 30 s, for long enough to show whether it fits | Where it did not, trees took 5 s for a fifth of the time |

## Past the limit, against b4049aa6

These are three alternating runs of `bench --rate 18000 --duration 30s` on 32 cores that ran nothing else. The second column has the rule above.

| | b4049aa6 | dd7bf067 |
| --- | --- | --- |
| committed a second | 12,860, 12,124 and 14,276 | 9,960, 12,733 and 12,934 |
| sales that were refused | 14, 15 and 0% | 56, 26 and 13% |
| remittances that were refused | under 0.1% | none, none and 0.6% |
| p50 of all deals, in s | 4.6, 3.8 and 1.6 | 2.1, 1.8 and 3.3 |
| waited for the host, in s | 8, 79 and 26 | 169, 23 and 19 |

The medians are within 1%, but the worst run is 18% lower, and `title` still bears nearly all of an overload. Nothing has been tried against that since.

## Still weak

- For the first seconds of a surge, and for about seven after a loss of capacity, the calls that are taken take over a second. A loss of capacity looks like a new delay until more calls in flight have failed to raise the rate.
- If half of the cores still carry the load at 2 s a deal, nothing is shed, so few deals are prompt. Shedding would refuse deals that are now on time.
- With 7% too little capacity, trees take 1.1 to 2 s in the model.
- If a stall is followed by trees of 3 s, with capacity to spare, about half of the load is shed in the model. On seven machines, whose hosts took half of their time, 49ce0d20 then carried a ninth of it.
- The model's tests pass with their two seeds, but several limits are close, and some further seeds miss them under either version of the rule. Small changes to the rule change which. With `-crowds 5`, seven cases now fail, all with the fourth or fifth seed.
- A jump and the other members' p99 pull against each other, since a longer queue makes cheaper blocks.
- In an overload the root with the shortest trees gets about three times the share of the others.
- A client of b4049aa6 reports no backlog, so a root that has bounced it for 4 s takes the demand to have no end.
- A validator that lies about allowances is left only after 9 s, or after 25 s if they are not tiny.

## The rules in detail, as of 0.7.0

**Too many calls.** The limit on undecided calls is the rate of decisions multiplied by a time. Members share it: those with few calls lose
nothing, and those with the most get equal allowances.

| while | trees may take |
| --- | --- |
| the oldest waiting call can still be applied within 5 s | twice their usual time, from 0.32 to 0.96 s. Longer waits and unmet demand add up to three quarters, to at most 1.2 s, so the root with the oldest calls gets more of the ledgers that it shares |
| it cannot, and more calls come than are decided. The root is then *overloaded* | 0.32 s, or a quarter more than usual, so that the calls which are taken are prompt. The root keeps at least 60% of its rate |

These times grow by twice what the wires take beyond 0.32 s. An overload ends once the demand is no more than the root has carried. Larger blocks cost less for each
call, so an overloaded ledger commits fewer calls than it could if all of them were late.

Slow trees are no overload if calls come no faster than usual, so a steady load is carried through a change of leader or the loss of a
site. But if the undecided calls go on growing for several seconds, or stay over 2 s late, the ledger has lost capacity and is overloaded.
An idle ledger does not know its rate, so it takes at least 2,500 calls, or a 23rd of its limit on `trees`. Raise that limit if a ledger must
take a very high rate from a cold start.
