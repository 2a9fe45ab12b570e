# Statements, listings and events for parties

## The problem

History held only the calls that a member had signed. A payee saw none of 3,051 credits, and only the auditor's key could reconcile its books.
A statement has to be certified, provably whole, private, and as quick for last March as for today. It also has to be nearly free, since every
byte and hash that it adds to a deal is paid by seven replicas on machines that are short of both CPU and disk.

## What a deal of the standard mix does

Counted on one replica of each ledger, over 60,227 deals at 3,000 a second with 100,000 accounts and a block every 100 ms. A deal makes 5.52 changes
to balances. They fall on only 2.01 distinct balances for each block, since duty, premiums, positions, funds and lines are hot.

## Where to keep the changes

Only the chosen row was built. The others are calculated from the same counts, for each deal and replica.

| | new keys in Pebble | new leaves | SHA-256 blocks | what else |
| --- | --- | --- | --- | --- |
| a key `BALANCE/HEIGHT/N` for each change | 5.52 | 0 | 7, for the state digest | At the measured 5.5 µs a write, 30 µs, which is as much as all of execution. State and snapshots grow for ever, and every statement takes ordered queries |
| a key for each balance and block | 2.01 | 0 | 4 | 11 µs, and the same growth |
| a leaf for each change, and an index beside the archive | 5.52, in a second store | 5.52 | 22 | The index must be rebuilt after every copy of history, and proves no completeness by itself |
| a hash chain through the balance's value, with no leaves | 0 | 0 | 6, on the executing thread | 32 bytes that do not compress in every value. An old period is proved only by hashing all that came after it. Entries outside the leaves could not be checked when history is copied |
| **a leaf for each balance and block, linked through the value** | **0** | **2.01** | **9.6**, beside the next block | 241 bytes of leaves, and a few bytes on a value that is written anyway |

With only a link to the previous posting, a statement of ten old changes to a hot balance would walk back through millions of newer ones.
Searching the archive forward from the period instead is slow for a quiet balance, and racing the two is still the square root of the history.
So the value keeps the links of a Fenwick tree: one height for each set bit of the count, which is 10 heights on average at a million postings. A posting
copies the links that it found. An in-order walk of them yields postings oldest first, with no index and no second pass.
`TestAStatementReadsItsOwnBlocksAndFewOthers` allows ten postings 12 + log₂ n reads, among 30 and among 3,000.

The numbers, and not the links, give completeness. The links only find the blocks, and prove where a run begins.

A posting is split at 256 changes. One delivery can commit tens of thousands of trees on one balance, and a leaf must fit in a reply.

## What it cost

Instructions were counted by cachegrind over 12,073 deals with the collector off, and include encoding the archive's record. SHA-256 is left out
of them and counted in blocks, since cachegrind has no SHA instructions.

| for each deal | neither | with postings | and with events |
| --- | --- | --- | --- |
| instructions | 267,000 | 278,000 | 294,000 |
| allocations | 114.9 | 115.3 | 131.2 |
| leaves | 2.06 | 4.06 | 5.98 |
| SHA-256 blocks for leaves and their tree | 11.1 | 20.7 | 30.3 |
| archive bytes | 329 | 615 | 897 |
| archive bytes under Snappy | 98 | 237 | 333 |
| keys written | | the same | the same |

So execution grew by a tenth. At 34 µs for execution and 40 ns for a block of SHA-256, that is about 4 µs for one replica of each ledger, and 30 µs of the
1,300 that a deal costs over all validators: a little over 2% by calculation.

It was later timed against a build in which `post` takes the path of format 2 and Harbourline's two `announce` methods do nothing. Six alternating pairs at 2,500 deals a second on
eight cores gave ratios of 1.00, 1.09, 0.98, 1.10, 1.06 and 1.00, so **3% at the median**, and the machine's own changes of speed are larger than that. To cancel those, the two builds were also run side
by side at 1,500 a second on four cores each. That overloaded both, with a p99 of 1.6 to 15 s, so it is no figure: the ratios were 1.04, 0.95, 1.08, 0.95, 1.13 and 1.20, and mostly followed which cores a build had.

I expected the postings to be the costly part. The events cost more, since they go through JSON, the segment's log and a decoded leaf, and the postings go
through none of those. A posting is built as bytes in reused memory, and a result holds one shared, empty stand-in for its decoded form.

The archive nearly tripled, which was the real cost on machines that are short of disk writes. Its records are now compressed, which takes them back to
what they were before. That had one trap: a run of blocks for another validator was bounded by its size on disk, and could now have been twenty times larger.

## Who may have the postings

The contract's rule needs the executing thread, and the archive is served beside it. So the client first makes an ordered query for the balance's *head*. The
answer names the member, and is both the end of the chain and a ticket that any validator checks against its own header, with no signature to verify and no
state to read. It is good for ten minutes, which bounds how long a withdrawn permission lasts.

## Making a height exact

A query used to be answered in its turn, and a tree that had waited for room could commit later in the same block. "Read at height H" was then neither
before nor after block H, and a listing plus a statement would have counted that deal twice or never.

| | why not |
| --- | --- |
| give only a cursor within the block | people will use the height, and it would be wrong only under load |
| answer all queries after all segments | it needs a second scheduler, or queries escape their lanes |
| patch only the balances in an answer | its records and balances would be of different moments |
| **answer in turn, and answer again at the end if a tree has committed since** | chosen. An ordinary block does nothing twice |

The first version refused a query as `overloaded` when the block had no room to answer it again. The simulator caught that in about one seed of 200, as a dropped
request. The answer is now withdrawn, and the query waits for the next block. Postings are the first leaves of a block, so that every cursor of an answer or
an event comes after the changes that it reflects.

## Listings

A page must end after a bounded amount of work, and so at a key that its reader may not know of. Returning that key as the cursor would leak it. Letting the
reader choose where to begin leaks too: whether the page reaches the end says whether more than N keys follow, and a binary search spells out the Nth from last.
So cursors are encrypted and tied to the member and the prefix, and the share of work is random. The number of pages still shows roughly how many keys a prefix has.
Removing that would need contracts to declare an index by reader, which would cost a key for every record.

## Read rules that see the record

A query's rules may take several blocks, and the record may change meanwhile. A verdict now carries the hash of the value that it saw, and is asked again if
that has changed. The value is fetched only if the rule asks for it, so existing rules cost what they did. Decoding the record is charged to the block, but not to the
rule's 10,000 steps, or a record of 60 KB could never have been read.

## Events for parties

One leaf with a list of parties would have been cheapest, but it shows a payee who else signed, and the released SDK refuses a leaf with a field that it does not
know. So parties who did not sign get a copy, which is sent only to clients that ask for it. Sales are signed by both sides, so the mix has only 0.29 copies a deal.

A member's events are not chained as postings are. That would need state for each member, and a link in every outcome. Three validators already vouch for each stretch
of history, which is enough against two liars, and costs a deal nothing.

Harbourline's Go contracts gained events without a new version. `EmitTo` does nothing in a tree that began before format 3, so old blocks replay as they were certified.

## How the tests were checked

Nine rules were taken out one at a time: each of the three checks of a run of postings, the member in a head, the shortcuts, revising answers, judging a
changed record again, hiding co-signers, and the height of the upgrade. A test failed or hung for each. Only a run against real lying validators found that the command
line crashed when it reported one, since the SDK's tests never printed that report.

## What is still weak

- A client checks one certificate for each block in a statement. That is about 0.4 ms in Go. One alone takes about 30 ms in TypeScript under BLS, so
  there up to 64 with the same signers share one pair of pairings. Each still needs a hash to the curve, and the gain has not been timed.
- To prove one posting, a validator unpacks and hashes its whole block.
- Finding a member's events still reads every block in the range.
