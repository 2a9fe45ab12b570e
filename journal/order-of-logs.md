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

Most of a turn goes to trees that are younger than some waiter, so the usual single round trip before a wound would abort them. They get 250 ms and two round trips from
the start of their turn. A turn keeps other roots out as a lock does, so it takes the room of one in `locks_per_root`.

## What it costs

One run of b6906678 on four cores that also ran the clients, with three ledgers of four seats that were 80 ms apart. Every deal committed. The first two rows are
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
