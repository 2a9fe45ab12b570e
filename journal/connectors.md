# Connectors: the runner, PostgreSQL, HTTP and the audit

## The problem

A port lists orders, and something must carry them to a database or a service. A prototype did that in one loop: list, carry, report, wait. It carried 1,000 deals
a second on two cores, and at 3,000 it committed 4,042 of 45,000. It repeated a stuck order without pause, and one bad order failed its page for ever.
It could not notice a database that had lost commits.

## The runner

Four loops run side by side: one lists new orders, one repeats old ones, one reports, and one audits. `port/connector/witness.go` says why none needs to remember anything.

- **Reports travel alone,** although one query can both report and list. A report that waits for the next listing loses half a round trip, and the ending that
  it causes is never in the same block. This was reasoned, and not timed.
- **A listing waits for a free carrier.** A slow system then gets fuller pages, with no timer for batching.
- **An order is repeated from a new listing,** and not from memory. A chain believes only a fresh certificate, and the ledger has usually closed the order by then.
- **A failed page is halved, unless the system is unreachable.** Without that distinction an outage costs two calls for each order, and leaves pages of one order behind.
- **Only three codes end a witness:** unauthorized, not found and invalid. At first every rejection did, but a query that has expired is one too.
- A cut can bring back orders that lie before the cursor. So the listing begins again whenever the port stops, resumes or begins a series.

## PostgreSQL

The database alone, on four cores of a shared machine, with syncs on. Each page has the tries of some deals and the confirms of as many. Medians of three runs of 4 s:

| orders in a transaction | 2 | 50 | 250 | 500 | 1,000 | 2,000 |
| --- | --- | --- | --- | --- | --- | --- |
| deals a second, 20% on one row | 950 | 5,800 | 8,200 | 9,300 | 8,800 | 8,800 |
| all on one row | | | 7,600 | | 6,200 | |

The limit is one backend's core, at about 110 µs for a deal's nine statements. Pages take turns on one row's lock. Pages side by side would meet on the hot row at once,
and would deadlock on the others. Large pages lose a little, probably because each update of a row walks the versions that the same transaction has left.

Behind a real port, on a quiet machine, at 3,300 deals a second:

| | booked each second | on the hot row | refused |
| --- | --- | --- | --- |
| escrow rows | 3,074 | 614 | none |
| `PREPARE TRANSACTION`, giving up on a lock after 1 ms | 1,479 | 12 | 52% |

A prepared transaction keeps its rows until the deal is decided, so a row takes about a dozen deals a second, and 1,000 accounts collide often too. It also leaves no record
of its id, so a late try or an audit would need a table anyway. `tools/ports/prepared.go` keeps that design for comparison.

- **An error in the bank's function.** Halving would find the order, but any member could then cost the bank twenty transactions with one bad argument, and its deal would wait for the
  whole patience. A subtransaction for every order slows all sessions once a transaction has over 64. So a page runs plainly first, and with subtransactions only if that fails.
  A try that raises is busy, since nothing shows that it would always fail. The message stays in the log, because it may name the bank's data.
- **The bank's own locks.** A page waits 200 ms for a row, and 2 ms for each on its second run. That is below PostgreSQL's second for finding deadlocks, so the page is what gives way.
- **Credits.** The prototype rejected a payment that a pending credit would have covered. The example keeps `incoming` beside `outgoing`, and the check catches a bank that does not.
- **The frequent audit read the whole table** while its statistics were stale: 20 ms at 260,000 rows, and growing. With other plans switched off it takes 4 ms. A full recount takes 0.9 s for 690,000.

## Overload

These ran on a shared machine. A database that sleeps in each try does not depend on spare cores, and ledgers of four validators were enough to load it.

| offered each second | booked each second, in three runs | the rest |
| --- | --- | --- |
| 500, to a slow database | 392, 401 and 372 | refused in about 50 ms |
| 2,500, to the same | 401, 394 and 374 | refused in about 40 ms |
| 35,000, at full speed on 32 cores | 7,421 with a p99 of 0.95 s, in one run of 8 s | refused in 4 ms, which is too soon to have reached the port |

So the rate holds. The deals that a slow port admits take about 3.5 s until booked, since its window aims at half of the patience, and each confirm waits in the same queue as the tries.

## The audit

Lost commits are of three kinds. A lost hold shows when its confirm comes. A lost confirm leaves a hold that no order will end. A deal that is lost whole leaves nothing,
and only a tally can find it.

| option | why not |
| --- | --- |
| remember the database's last commit in the connector | a connector keeps nothing, and may die with the database |
| compare counts in every page | confirms that are done and not yet reported hide as many lost ones |
| audit only a port that is idle | a busy port never is |
| read the open orders in pages | an order that closes between two pages is in neither them nor the tally. So the ledger gives all open ids in one reply |

The audit reads the ledger first and the outside later, and leaves out what was open or not yet drawn. That is exact under load, so it runs every 3 s, and its verdict stops and resumes the port.
The load tool fails if an audit ever stops a port that lost nothing.

**What remains:** a database that comes back without its latest commits can grant holds until the next audit is reported. That is a few round trips if the connector saw it go, and up to 3 s if not.
An HTTP service is listed whole for each audit, and gets ten times that long to rest, so its audits grow rarer as its history grows.
A try from a cut's lost blocks can arrive after the port has resumed. Refusing older series would prevent that, but would add a rule for every service, and the next audit finds the orphan.

## The check

A first idea was to ask a service for its balances, which would have needed one more request and a model of accounts. Two terms are enough: one moves all of an account to an empty one, and the other moves it back.
The answers to tries then show every balance. Of 22 services with one flaw each, it names the right rule for all, and each of the 12 rules catches at least one.

It was wrong to guess that the check could run beside a live port because its ids are in no tally. Its holds are orphans while they last, and in one run of five a witness rightly stopped the port.

## Faults

With seven witnesses, two of them lying, 100 deals a second met an upgrade of the root's ledger from 397c831, killed connectors, a crashed database, a rotation, a seat more and a seat less,
new witnesses, a killed ledger, a root cut off for 12 s, and the rotation of every seat. All 1,000 balances matched the 5,865 titles. A root in format 4 cannot use a port, so deals were refused until its switch.

After a cut that replaced three validators, the port resumed by itself. After one that lost blocks, it stayed stopped. In one run the audit named 28 orphans, 4 holds that the ledger had cancelled
and the database had confirmed, and 128 confirms that the ledger had forgotten.
