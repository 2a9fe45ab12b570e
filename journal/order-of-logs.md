# Roots take turns at a log

## The problem

Any trees could append to a log together, and each ledger numbered them as their commits reached it. So [two logs could disagree](bugs/logs-disagree-on-order.md),
and [an append could pass a deal that had committed](bugs/append-passes-lock-on-log.md).

Some wait cannot be avoided. Suppose that a root with an undecided append is cut off from the log's ledger, and that another deal appends there. That deal may have
read the first one's write on a third ledger. Its number then depends on a decision that the log's ledger does not have.

## Options

| option | verdict |
| --- | --- |
| An exclusive lock | About ten deals a second at 80 ms, as for any record |
| A timestamp in every vote and commit, and numbers in the order of those | No append would wait, only its number. But every message, receipt and settlement would need the stamp, and a deal could be applied with no number yet. Not built |
| Appends go together within one root, and wait strictly by age | Two busy roots alternate in the line, so a turn would serve a tree or two. Not built |
| The same, and a turn takes all that its root has waiting | chosen |

A root's commits reach a ledger in the order in which it decided them. An append of another root is granted only after those have been applied. So a log's order is
always that of the decisions.

A turn keeps other roots out as a lock does, so it takes the room of one in `locks_per_root`. Each member who has an append in it
[answers for it](bugs/appends-shut-out-other-members.md).

## Turns that wait for each other

Most of a turn goes to trees that are younger than some waiter. The first design wounded each of those by its own age, and gave them 250 ms and two round trips
to make up for that. It [collapsed under a light load](bugs/roots-at-logs-deadlock-under-light-load.md). Now a turn is as old as its oldest undecided tree, and has the
usual single round trip. No deadlock can last, since the oldest tree of all still wounds whatever is in its way.

These are from the load of `TestRootsThatShareLogsKeepUpWithTheirLoad`, in virtual time. Three ledgers are 60 ms apart each way. For 20 s, deals arrive at random, and each appends on
another ledger and then on its root. They are retried for 10 s. Each cell has the deals refused, the attempts for each deal, the median and the p99.

| who is wounded, and when | 10 a second | 100 a second |
| --- | --- | --- |
| each younger tree, 250 ms and two round trips into its turn | 5 of 200, 3.2, 3.6 s, 11.3 s | 402 of 2,000, 5.1, 8.2 s, 12.1 s |
| a younger turn, at that same time | none, 1.5, 2.0 s, 4.4 s | none, 1.7, 2.1 s, 5.1 s |
| a younger turn, one and a half round trips into it | none, 1.3, 0.5 s, 2.1 s | none, 1.6, 1.0 s, 1.9 s |
| a younger turn, after a wait of one round trip, as for any lock (chosen) | none, 1.3, 0.5 s, 2.0 s | none, 1.6, 1.0 s, 2.1 s |
| a younger turn, at the next sweep | none, 1.2, 0.2 s, 0.9 s | none, 1.7, 0.7 s, 1.5 s |

The last is the quickest here. But it would abort trees that are about to commit with no deadlock, and it needs a rule of its own. The longer patience was a wrong guess:
deals that use one log and then run on for two round trips took 2,003 attempts for 2,000 without it, and 2,000 with it. If all deals take three logs in the same order,
they took 2,000 attempts for 2,000, with a median of 0.6 s. Favouring each root in rotation by the clock was not built, since it would starve deals that outlast a period.

On real processes, `roots-at-logs-deadlock-under-light-load.sh` has the same shape at 50 ms, with even arrivals. These are single runs on four cores. The first design and format 7 are a tester's figures.

| deals a second | the first design | now | format 7, with no order |
| --- | --- | --- | --- |
| 10 | 43 of 300 refused, median 6.0 s | none, median 0.2 s, p99 0.4 s | |
| 30 | 297 of 900 refused, median 10.1 s | none, median 1.4 s, p99 2.6 s | |
| 100 | 848 of 2,500 refused | none, median 1.4 s, p99 2.4 s | none, median 0.34 s, p99 0.44 s |

## What it costs

One run of b6906678, which had the first design, on four cores that also ran the clients, with three ledgers of four seats that were 80 ms apart. Every deal committed. The first two rows are
bounded by the calls in flight, so they show the added latency and not a limit.

| deals | in flight | a second |
| --- | --- | --- |
| one root appends to a log on another ledger | 400 | 1,808 |
| two roots append to that log | 400 | 1,265 |
| two roots each append to their own log and then to the other's, which is a deadlock by design | 40 | 136 |

While a root with an undecided append is unreachable, other roots' appends to that log are refused. A deal that runs on for long after its append may be wounded
if another root is waiting. The standard mix has no logs.

## What is left

Operators who settle several of an expelled root's trees choose their order, so two entries of that root can still be numbered against its decisions.
