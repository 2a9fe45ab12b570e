# How a mirror waits

## The problem

A mirror waits in two ways: a deal for its other parts, and a listing for the deals of which it shows a part. Testers of 356aa418 broke both. A listing waited in an
open transaction, so an outage stopped the mirror and VACUUM, and held parts that old rules had judged were written over it. Held parts were counted and not weighed,
and every transaction saved them all.

## The rules

**Whatever waits is committed, in a table that no query of the member's reads.** A transaction opens only when all that goes into it is at hand.

- A listing is gathered in `mirror_listed`, with each change that is read after it has begun. The tables go on taking deals. Once every deal that a page may show is
  through, one transaction writes the rows that differ.
- After a cut, the lost rows are removed in that same transaction. Until then the ledger's new deals are held, since only the listing has the values that the lost
  blocks had replaced.
- What is held is saved in bundles of up to 32 KiB, in `mirror_held`. A bundle is written once, and is packed again when anything leaves it.

## Options

| | why not |
| --- | --- |
| Putting a listing off until no ledger is down | A ledger can go down during the listing |
| Dropping the held parts' writes at a listing | It mends the wrong rows, and leaves the transaction open |
| Showing a listing at once, but for the keys of held parts | New rules may reveal a part that the mirror has never seen, and so half of a deal |
| Removing lost rows at once, and listing afterwards | Records that lost deals had overwritten would be missing meanwhile |
| Reading all history again after each change of rules, so that past deals follow too | Every deployment would cost hours of a busy ledger's history, and what validators have pruned could not be judged again. Past deals stay as they were shown |
| A row for each held part | Under load nearly every part of a deal across ledgers is held over one commit, so it would about double the rows written. This was not timed |
| Keeping large values only in the database | It would lift the bound of 256 MiB, at the price of reading them back. Not tried |
| A logged table for listings | It would double their log, and go to every subscriber. An unlogged one is emptied by a crash, which a pooler may hide, so each listing has a row that proves it whole |

## A wrong guess

We took the order of a log for that of its deals' decisions. That holds only from format 8, so a block now says whether it does.

## What it costs

`mirror --once` took 30,000 deals of two ledgers, each with five postings, two records and an event, into PostgreSQL 15. It ran alternately with aaef3301, three times,
on four cores of a crowded machine, so only the CPU times say much. They include the change from COPY to arrays, [for a frozen mirror](bugs/frozen-mirror-keeps-locks.md).

| ms of CPU | before | after |
| --- | --- | --- |
| the deals: PostgreSQL | 1,210 (1,130 to 1,350) | 1,550 (1,370 to 1,590) |
| the mirror | 1,070 (900 to 1,090) | 1,340 (1,280 to 1,440) |
| a first listing of their 60,000 records: PostgreSQL | 450 (420 to 500) | 1,490 (1,480 to 1,560) |
| the mirror | 460 (440 to 490) | 720 (700 to 740) |

Since the server [copies a listing itself](bugs/mirror-frozen-in-listing-keeps-its-turn.md), that took it 1,770 ms (1,430 to 1,820) in a later run. The lag at 10,000 deals a
second has not been measured again.
