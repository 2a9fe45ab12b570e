# Readers wait for a writer again

## The problem

In format 7 [a reader runs ahead of a waiting writer](forecasts.md), with the value that the writer is expected to leave. That caused
[a wrong commit](bugs/clash-commits-while-a-writer-waits.md) and [three leaks](bugs/uncommitted-value-is-shown.md), and before that
[a fork](bugs/parked-guess-lost-in-restart.md) and [a storm of refusals](bugs/tariff-change-refuses-its-readers.md).

## Options

| option | verdict |
| --- | --- |
| Patch each way out: ports, traces, `status`, five refusals and the list of holds | Each new way to tell a member something would need the same patch |
| One rule, that a tree on a guess tells nobody but validators anything | It cannot hold. The tree locks keys and reserves amounts that are made from the guess, so a member who asks for such a key is delayed or refused, and learns the value |
| Let a tree on a guess take no holds | It could then do little but send calls that wait at their first read, which leaves nothing to gain |
| Readers wait | chosen |

Format 7 keeps the code, since its logs must replay. A ledger in format 8 refuses any tree that comes with a guess, and the block that enacts the switch
refuses those that are under way. The rule that kept a forecast writer's place was never released, and went with the forecasts.

## What it costs

These are whole validators in virtual time, on four sites without London, with 60 deals a second of the standard mix for two minutes:
`go test ./internal/scenario/virtual -v -run Latency/without-london -rate 60 -duration 120s -idle 15s -seed N`. No deal was refused.

| p50 / p99 in ms, until applied | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| readers guess (cd542f03) | 786 / 863 | 785 / 858 | 785 / 861 |
| readers wait | 786 / 904 | 786 / 900 | 785 / 973 |

So p99 rises by 5 to 13%, and the median does not move. The rate at full load was not measured. While the ledger of a tariff is still in format 7 and
others have switched, each deal that runs ahead there needs a second attempt, so switch such a ledger first.
