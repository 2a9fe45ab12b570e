# Ending an overload

## The problem

[The drain](lost-capacity.md) was tuned on a model whose machines never paused. We traced the doors of real validators through `five-times`, with six ledgers of four seats
on four shared cores. Calls were still being refused when the run ended, 10 s after the surge, at half the peak and with a p99 of 0.6 s.

`title` then decided 780 calls a second in about 0.2 s, so its limit was 250. Slow moments took it to 290. Its promise, which is there for such moments,
had been cut to 215 by a drain. Each refusal prolonged the shedding by 6 s.

## Causes

| cause | now |
| --- | --- |
| After a drain, both bounds followed the present rate, which is only the demand once the overload is over | While trees are quicker than they need be, the promise's bound grows, to at most three times the limit |
| A drain followed a peak of the lag, which takes 5 s to fade from 4 s. It went on that long after capacity had returned, and left no tokens | It ends once trees are on time, with a full bucket |
| A crowd of trees that ended together passed for the best rate: 7,100 a second, where 4,200 could be kept up. Half of that drained little, and 2.1 s was taken for the time with no queue. That is why seed 2 of the model missed its bound | The best rate must also show in the long average |
| Clients hold back for up to 4 s with no further refusal, so shedding lapsed in mid-overload and their load was learnt as fitting. In a real run, `fx`'s promise went from 1,056 to 2,681 a second in 12 s | The promise does not rise within 6 s of a refusal |

## The model

We added a pause of 0.24 s in every 2.5 s. Calls were then held back from 5 s after an overload with 34 of 40 seeds before these changes, and with one after them.

The other tests of the model each miss a bound with a few seeds, whatever the rule. These are the misses in 20 seeds, from `go test ./client -crowds 20 -run NAME`.

| rule | `ASiteThatTakes` | `ALittleTooLittle` | `SheddingEnds` |
| --- | --- | --- | --- |
| before | 2 | 0 | 1 |
| the long average alone | 1 | 1 | 1 |
| later drains and the growing bound alone | 2 | 3 | 1 |
| those three | 1 | 2 | 1 |
| and shedding lasts for as long as clients may hold back. Removed | 1 | 2 | 7 |
| or nothing at all is learnt in that time. Removed | 1 | 2 | 9 |
| or only the promise does not rise | 1 | 2 | 2 |
| that, and a drain ends with its queue | 0 | 3 | 2 |
| **that, without later drains** | 0 | 3 | 2 |

"Later drains" began only after 5 s of trees that were over 0.15 s late, so that a surge would leave the promise whole. Real processes spoke against that, below.

We also had the client count its four calm round trips in answers, since they shorten when an overload ends. The model recovered no sooner, so we removed that.

## On real processes

These are the medians and ranges of three alternating runs of `tools/overload.sh 4200 CHECK`, four at a time, each on eight cores of a quiet machine. 4,200 was a guess and is above the peak:
at 3,360 a second, p99 was already 0.74 to 1.05 s. The host was busier in two of the runs with later drains, but in the third, too, every surge had fewer deals on time.

| check | with later drains | without, as now |
| --- | --- | --- |
| `five-times`: commits a second | 3,167 (3,047 to 3,241) | 3,140 (3,069 to 3,169) |
| of those, within 1 s | 76% (59 to 87) | 92% (88 to 95) |
| the last refusal after the surge | 4.2 s (1.2 to 6.2) | 1.7 s (1.0 to 1.9) |
| `five-times-retried`: commits a second | 3,406 (3,214 to 3,675) | 3,462 (3,454 to 3,515) |
| of those, within 1 s | 74% (23 to 90) | 93% (92 to 95) |
| `shrunk`: within 1 s | 4% (3 to 5) | 0% (0 to 11) |
| the last refusal after the cores' return | 3.7 s (3.4 to 4.2) | 3.5 s (2.6 to 4.3) |
| `twice` with a PEAK of 6,720, so from 3,360 to 13,440 a second and back: within 1 s | 28% (0 to 32) | 51% (39 to 55) |
| the last refusal after the surge | 5.3 s (3.2 to 6.5) | 5.7 s (3.2 to 10.0) |

In `five-times`, p99 was 510 to 580 ms before the surge, and 497 to 539 ms from 3 s after it. In the last check, under 1% of the calls were refused after those 3 s.

We had suspected the cost of refusals, wrongly. Nearly all are the client's own, of calls that it never signed, and on four cores the driver took 0.23 of one through `five-times`, against 0.20 at the peak.
Most late deals begin in a surge's first two seconds, when the door takes its saved second of the promise at once. We left that, since the same second carries a ledger through the loss of a site.

## Still weak

- The first two seconds of a surge keep `five-times` a little under 95% on time.
- A surge from near the peak is late for about eight seconds, since the promise is then more than the ledger can carry, until the drain.
- With half its cores, a ledger takes about 15 s to bring its deals from 4 s to between 1 and 3 s.
- The door cannot see a client's backlog, and a client cannot see the door's room. Each guesses from the time since the last refusal. A field for each would replace most of these rules.
- With a little too little capacity, one root may shed while the others take their late load for a level one. That is what `ALittleTooLittle` misses.
- On machines that are not busy, a root with under 2,500 calls in flight never refuses, and the others' drains take its queue for a delay.

## Since then

[Allowances](allowances.md) have replaced these rules.
