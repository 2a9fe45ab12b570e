# Ports: an outside system in a deal

## The problem

Every ledger in a deal had to be a calltree ledger. A bank's money is in its own database, and its tokens are on a chain. A prototype showed that a ledger can vote on
such a system's behalf, with try, confirm and cancel. It kept orders as a contract's records, took each report as a tree, and collapsed under overload.

## The rule

**A port is a book of open orders that the ledger keeps itself.** Governance opens it under a name, with its witnesses and its *place* (the outside system's identity).

1. **Ask.** Only the contract with the port's name can call `Ask(terms)`. The ledger draws the next id, lists a try, and parks the segment. A port with *callers* has no contract
   of its own: a built-in one passes each call on as JSON, so Go and Starlark call it like any other method. A port's own contract can ask with those terms too. Starlark has no others, since it has no bytes,
   and so a bank's functions serve both.
2. **Report.** A witness sends one signed query with its answers and a cursor. The block takes the answers before its calls, and certifies the next page of orders after
   them. So a report is no tree and takes no lock, and one round trip both answers and lists. Over two thirds of the witnesses must give the same answer.
3. **Held** wakes the segment with the result. **Rejected** rejects the tree, and **busy** refuses it as a conflict. Both close the order.
4. **The tree's end on this ledger lists the ending,** in the function that releases its holds: a confirm if the vote that covers the ask was counted, and otherwise a cancel.
   Settlements and levelling after a cut go through the same function.
5. **Booked.** The answer to a confirm closes the order, adds its id to the port's tally, and emits the event `booked`. An ending that finds its hold ended otherwise, or lost, stays as a *split*.
6. **Votes name their orders,** and the root puts them at the head of the trace. A client that waits for booking asks the port's ledger about those ids, many in one query.
   An id that was drawn and is no longer open is booked, unless the store marks it. Only rare ids are marked: written off, or cancelled after a cut or a settlement.
7. **A dry run places no order.** It is given the port's `dry_result`, and its trace names the port as not judged.

An id is a series and a dense count. A page is a flat string with a format number, the port's name and its place (`port/page.go`), in a field that no contract can fill.

## Overload and silence

- Open orders are capped by number and by bytes. That bounds memory, but a cap cannot stop a collapse: if it is more than the outside answers within the patience, every try times out.
- So waiting tries have a **window**. If *n* tries were answered while one waited for *w*, then about *n·T/w* can be answered within *T*, which is half of the patience.
  A prompt answer can only raise the window to that, and a late one only lower it. Tries beyond the window are refused at once as `overloaded`, and cost the outside nothing.
  The last quarter of the window is kept for members who have less than an eighth of it.
- A try that has waited for all of the patience fails its tree as `unavailable`, and becomes a cancel. If the witnesses have agreed on nothing in that time the port is **silent**, and refuses new
  deals at once. That cancel is the probe: any agreed answer ends the silence. Heartbeats would call a port alive whose connector runs and whose database does not.

## Governance strands nothing

- A port is never removed. It can be *closed*, and then still lists its endings. Witnesses, callers, patience, the cap and the contract may change at any time, since the ledger itself ends the orders.
- The place, and whether the outside checks certificates, are fixed once an order is open or has been booked. While any port checks certificates, a change of scheme is refused.
- An *instruction* is a certified order from governance with opaque terms, such as more gas or another verifier. One is open at a time, so they cannot be reordered.
- A *repair* lists a confirm or a cancel for an id that no deal waits for (an orphan or a split), writes off an ending that can never be done, replaces the tally, or resumes the port.

## Cuts

Orders are saved with what is in flight, so a cut keeps a consistent prefix. The first block after any cut begins a new series of ids and **stops** each port: it takes no new tries,
and goes on listing endings. An ending that contradicts one from the lost blocks comes back as a split. A try from the lost blocks is an orphan, which the audit finds because the ledger never drew its id.
A confirm from the lost blocks makes the tallies differ, and a repair that confirms it again makes them agree. The port resumes when a quorum of witnesses report an audit that reconciles, or by a repair.
The same quorum can stop a port whose outside has lost commits. Each stop and resumption changes a number that audits must quote.

## Why it is safe

A tree's vote needs all its segments to have finished, and a segment that asked finishes only after *held*. So a commit implies a hold. Each id gets one ending, from the one place where
its tree ends, and an ending stays listed until a quorum has seen it done. The outside's states only move forward, so repeated, late and reordered pages do nothing.

## What liars can still do

- Up to a third of the witnesses: nothing, beyond 16 reports in a block. More than a third can silence the port. Over two thirds can make a deal commit without its payment, or call it booked.
- Anyone can replay a witness's report until it expires. It says only what that witness said of an order that is still listed.
- A faulty root can keep holds in doubt, as on any ledger, and they count against the cap. A faulty participant can name orders of its own ledger that do not exist, so that its deals never show as booked.
- A page from lost blocks may reach a database after the audit. The next audit finds that orphan.
- Dense ids show a port's volume to those who deal through it.

## The review

A second reading of the design made these findings.

| finding | what was done |
| --- | --- |
| two rival cuts must not draw the same ids | a series is the count of cuts and 48 bits from the block's seed, into which the cut is hashed. An id from lost blocks is never called booked, unless a repair books it |
| the outside could refuse the tries of an older series | that is each connector's affair. Series rise, so that it can |
| a tree that asks twice for the same funds is busy for ever | it is [rejected](bugs/a-deal-is-busy-with-its-own-hold.md) |
| a segment that runs again must not draw another id | the ask and its answer are in the segment's log. The simulator's restarts and threads check that |
| the window needs fairness | its last quarter is reserved |
| a replaced witness's answers must stop counting | any change of witnesses forgets all answers that lack a quorum |
| a slow port must not make its ledger look sick | a client no longer narrows its window or holds back retries for a port's refusal. The door still counts waiting trees, and that moved no other deal in the runs below |

## Measurements

These are single runs of `tools/ports` against PostgreSQL, with 14 validators on a shared machine of 32 cores. One deal in 20 fails after its payment, and one in 50 is overdrawn. In each, all 1,000 balances matched.

| offered each second | what became of them |
| --- | --- |
| 3,000, for 10 s | 2,776 booked a second, with p50 0.11 s and p99 0.17 s until booked |
| 3,300, twelve minutes later | 3,068, with 0.44 and 0.73 s. 100 deals were refused |
| 3,300 over four sites | 3,030, with 0.41 and 0.53 s. 266 were refused |
| 3,000, of which 5% need a port that then dies | its deals were refused in 4.1 s for the first 4 s, and then in 0.04 s. The others' p99 was 0.15 s before and 0.08 s after, and in another run 0.08 and 0.09 s |
| 1,500 to a database that takes 3 ms over each try, beside 1,500 others | 222 booked a second, in 3.4 s. The rest were refused in 0.04 s, and none timed out. The others' p99 was 0.10 s |

In virtual time, a system that can carry 100 deals a second and is offered 500 books 98 with the window, and **none** without it.

An ordinary deal makes the same 140 allocations in `BenchmarkExecuteDeal`, and the same bytes of leaves and streams. Its records are larger, by 120 of 19,000 bytes. Three alternating runs took 72 to 81 µs
before and 71 to 96 µs after, on cores too noisy to tell them apart.

## Wrong guesses

- **A larger first window.** A new port begins with 256, which is too few for the first half second of 3,000 deals a second over four sites. With 1,024, the slow system above still lacked a sixth of its rate between
  its 10th and 25th second. With 768, one run at 3,300 a second refused 204 deals in place of 471, but the test of overload refused a modest member in its tenth second.
  Clients try a refusal again, so it stays at 256. A window in proportion to the patience gained nothing, since a chain at 220 a second had no refusal to begin with. A fast port that suddenly slows has the same trouble, and takes about 15 s to find its rate.
- **Counting the tries that were ahead.** That took timeouts for answers. The window now goes by answers. It gained only 2% in that test.
- **Votes alone can name a dry run's ports.** A root can reject on the stand-in result before the port's vote has come, and then said nothing of the port. Calls, results and failures now carry one such name.

## What the tests do

`TestPortSeeds` gives the simulator's ledgers ports, with a connector that crashes, repeats, reorders and falls silent, and two lying witnesses of seven. It catches five planted bugs, one of them a confirm of a hold
that no vote counted. The simulator of cuts adds operators who audit and repair. Its 100 seeds had 464 cuts, 177 orphans and 112 confirms from lost blocks, and no order was called booked that was not.

## Options

| option | why not |
| --- | --- |
| orders as a contract's records, and reports as calls, as in the prototype | six writes and several locks for each deal, reports that wait for each other's locks, and a second round trip to list |
| the root certifies "booked" | a new message and new state at every root, and in every cut, for what a query can say |
| random ids | a storage slot for each on a chain, and no way to tell a lost id from a finished one |
| removing a port that has no open orders | a vault holds deposits with no order open |
| a listing that waits in the ledger for an order | not built. It would save an idle connector's few blocks a second, but clients take a query that is long unanswered for a slow validator |
