# A member's changes, and its mirror in SQL

## The problem

History held neither a call's arguments nor what it wrote. A bank wants every write and posting that it may read, with its deal, in its own database.
Who may read a record is a contract's rule, which may look at the record, so there is no list of readers to put in a leaf.

## The rule

**Each block of format 5 certifies one change log, which no member is sent. Validators work out a member's share of it when asked, and a client takes a page only if f + 1 of them give the same digest.**

- **The log** is bytes that the ledger appends as it commits, cut into leaves that the archive keeps. For each deal it has the root, signers and id; at the root the arguments and the other ledgers; elsewhere the number
  of the batch that brought the commit; each record's key, old value and new value; and for each balance only the place of its posting. It ends with each stream's counters. No rule is asked in the ordered step, nothing is stored, and hashing is beside the next block.
  The only new state is the arguments in an undecided attempt. Copies, backups, storage, pruning and cuts treat the log as any kept leaf.
- **`Changes`** is an unordered request under a permit, to a validator or an observer. It runs the ledger's own check of who may read, with the *present* rules, on the API's threads, in the lines that history uses.
  A write is shown if its new value is readable. If only the old one is, it is shown as *gone*, whether it was deleted or withheld. A posting needs the statement rule. A balance that may only be read is given as the block left it, with no deal.
  A deal's root and an opaque reference go with what is shown. Its submitter and id go only to those who could learn them before. Signers, method, arguments, result and ledgers go only to signers and auditors.
- **The client** takes a page from one source, and asks others for the digest of the same stretch, until f + 1 seats of the present epoch agree. An observer's page counts for nothing, unless the member says that it trusts that one alone. Sources take turns, and a slow one is raced.
- **When the rules change** (an upgrade, the member's role, a delegated key's prefixes), keys become readable or not with no write. A cursor carries a fingerprint of the rules, and the next block says `rules_changed`: list again. The mirror does so itself.
- **`history KEY`** is the same request with a filter. An index of each 512 blocks, which a validator begins when it is first asked, names the blocks to read.

## The mirror

**Every transaction that it commits is whole, so any query is held to such a point by PostgreSQL's own snapshot.** Under load no set of heights is whole, since some commit is always on its way. So the mirror holds back single deals:

1. A root's block says to which peers it sent commits, and in which batch. A peer's block says how many batches it has taken. A deal is complete once the mirror has read its root's block, and each of those peers up to that batch. This needs no sight of the other parts, so it works for a payee.
2. A deal also waits for any held deal that wrote the same record before it, or without whose credit its debit would overdraw.
3. A balance is the ledger's latest, less the postings that are held back.

Rows, cursors and the held deals are saved in one transaction, under an advisory lock, so a kill repeats and loses nothing. The state that already exists comes from ordinary certified listings. Those are of many heights, so that transaction stays open until the
changes have passed the last page and every deal up to there is complete. After a cut, the same is done for that ledger, and its rows from lost blocks are deleted in the same transaction. A deal that the cut has split is half done in truth, and has its `split` event.

That transaction is no longer kept open, and what is held is saved differently: see [mirror-waits.md](mirror-waits.md).

## What liars can still do

f liars can delay a page by one race. They cannot add, hide or alter anything, since one of f + 1 is honest. A change has no receipt: it convinces the reader, and no third party. A liar can leak what it holds, as ever.
A wholly faulty ledger can keep the deals of blocks that sent it commits out of the mirror, until it is expelled.

## What members newly learn

Whoever may read a record now sees its past versions from format 5 on, which it could have had by polling, and the root and starting time of the deals that wrote them. The counters show how many batches two ledgers exchange.

## Options

| | why not |
| --- | --- |
| a leaf for each write, proved to the client | A proof cannot say that a key is no longer readable without showing the value, nor that nothing is missing, so f + 1 are needed anyway. It costs a salt and two hashes for each write, and each reader a certificate for each block |
| judge readers in the ordered step | members times writes, on the thread that limits the ledger |
| keep writes beside the archive, uncertified | a newcomer could not check its copy, so after three rotations one liar's word would be everybody's |
| judge by the rules of the block's time | a leak that an upgrade has closed would stay open, and binaries would need every old version |
| a logical clock in batches, and versioned rows | a change of protocol that a faulty ledger can run to its end, and every query would need a condition |
| a link from each record to its last version | a deletion ends the chain, so only a scan is complete |

## What a second reading changed

| finding | change |
| --- | --- |
| A record that everybody reads would have told them who submitted each deal | the reference, which is a time and a hash of the tree's secret serial |
| A record's history was a scan of the ledger's | the index. A hash of the key and a block's place take 8 bytes a write. A Bloom filter's false hits would each have cost a whole stretch |
| Many mirrors load f + 1 seats each | a block is decoded once for all, readers avoid the leader, and one's own observer may be trusted alone |
| A cheap deal can delete gigabytes | a log keeps 16 MiB of old values. Past that, a reader whose rule needs one is told to list again |
| A value that PostgreSQL refuses would stop a mirror for good | it is stored as a string of its text |

## What it costs

`tools/mirror.sh 10000 12` ran c52b62e3 and 4b1471c2 alternately, three times, on one 32-core virtual machine with 42 validators, the load and PostgreSQL. Its host kept four of the six runs waiting for their cores, so
**these do not settle whether the cost is under 5%.**

| | before | with the log | and an auditor's mirror |
| --- | --- | --- | --- |
| validators' CPU for a deal, µs | 1,691 (1,551 to 1,863) | 1,748 (1,737 to 1,820) | 1,567 (1,529 to 1,887) |
| the same, in the one quiet round | 1,863 | 1,820 | 1,887 |
| history for a deal, over six ledgers, bytes | 300 | 495 | |
| of that, on `cash` | 129 | 166 | |
| the mirror's lag: a run's median, s | | | 2.9 (2.1 to 3.1) |
| and its worst | | | 4.7 (3.6 to 5.6) |

**The aim of 2 s at 10,000 deals a second was at first missed for an auditor,** who gets about ten rows a deal. A member's mirror, and ten at once, were not timed at that rate. At 200 deals a second the lag was 0.3 s.

[mirror-speed.md](mirror-speed.md) has the cause, and what was done about it.

One ledger with 100,000 payments, on four shared cores, once each:

| | one deal | 100,000 |
| --- | --- | --- |
| `changes` | 0.07 s | 1.9 s |
| TypeScript, with its start | 0.5 s | 3.0 s |
| the gateway | | 4.2 s |
| `history` of one record | 0.06 s | 0.17 s at first, and 0.08 to 0.37 s later. So short a history shows no gain from the index |
| `mirror --once` | 0.3 s | 3.7 s from changes, and 6.9 s from a listing |

## Wrong guesses

- The table of holds does not keep a record of over 256 bytes, so the first log had no old value for one, and never said that it was gone.
- A stream counts a batch as received before it applies its commits, so the log named the next batch. Signers did not notice, since they know a deal's ledgers. A payee's mirror held its last deal until more came.
  The model of the sieve could not show that. Comparing a real mirror with an export did.
- The number of the batch being consumed outlived its block, and a settlement logged it. The simulator's replica that restarts before every block caught the difference.
