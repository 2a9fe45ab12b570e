# `health` passed a ledger with a broken link between its seats

At b4049aa6, a firewall rule between a leader and one follower left `health` at 7/7. The ledger then bore one fault fewer than its size promised,
and the one restart that the upgrade's runbook allows could halt it. Readiness asked only that blocks arrive, and only links to other ledgers were tried.

Each seat now pings every seat that it has not heard for 4 s, and names those that are still silent after 10 s. `health` fails if both ends are running and either says so.

| option | why not |
| --- | --- |
| fail only if both ends say so | a link that is broken one way, or has a validator of b4049aa6 at one end, would pass |
| fail only if f + 1 seats warn, as for other warnings | one link has two ends, and a ledger of seven needs three |

One liar can therefore make `health` fail, as it always could by not answering. An idle link costs one ping in 4 s.

Tests: `TestASeatIsSilentOnlyWhileItsLinkIsDown`, `TestABrokenLinkIsAProblemThatNamesBothSeats`.
