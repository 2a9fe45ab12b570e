# Parallel execution

## The problem

A ledger executed on one thread. `cash` is in every deal, so 42 machines stopped at 25,000 deals a second with most cores idle, and a
contract that takes 200 µs stopped its ledger at 5,000 calls.

## The rule

**A block's result is that of taking its inputs one after another, as before.** Threads are each validator's own affair. They appear in no rule, no
checkpoint and no proposal, and the serial run is the oracle of every test.

A block's inputs come in lists of one kind: a batch's commits, calls, results or votes, the clients' calls, and the queued jobs.
A stretch of such a list is a **wave**, and takes two steps.

1. **Ahead, side by side.** Each strand takes some of the inputs, and runs the ordinary code on them. It changes only the input's own tree, which it has
   claimed and of which it has kept a copy. Nothing that trees share changes meanwhile. What the code would do to shared state is noted in a **trial**: holds to
   take, encoded messages and leaves, steps, bytes, a memo. The trial also notes what it took for granted: the values that it read, and that every hold and every
   byte of room would be given.
2. **In order, on one thread.** For each input, the ledger checks what its trial took for granted against the state as it now is. If all of it holds, the notes are carried out
   by the functions that the serial code calls. If not, the tree is put back from its copy and the input is taken as ever.

Only the plain course of a deal is tried ahead. A failure, a wait for a hold, a scan, an exact balance, a dry run, a repeated id and a stuck branch all give the trial up.

Two things made every input depend on all before it, and format 5 changes both (`rule.IndependentInputs`). Older formats take the same code with no waves.

- **Random numbers** came from one generator for the block. Now each input has its own sequence: AES in counter mode under the block's secret seed, from a start that is the encrypted number of the input.
  A queued job's sequence is named by its root, its tree and how many turns that tree has had in the block, since the order of turns is not known beforehand. No name comes twice in a block.
- **Ages.** A call took the next age only if it was genuine. Now a block sets aside one age for each of its calls, in their order.

## Why the result is the serial one

By induction over the inputs. Suppose that the state before an input is the serial state, apart from trees with open trials. A trial has read four kinds of thing.

| it read | why the serial run would have read the same |
| --- | --- |
| the charter, members, the clock, and peers' standing | No input of a wave changes them. They change between lists |
| its own tree | Only one strand can claim a tree. Whatever looks a tree up in order first undoes its open trial. Trees that others can reach in another way, because they wait for a hold, have another job queued or are short of funds, are not tried |
| committed keys, and that its id and its tree are new | Checked in order. A key that the wave has written is read again and compared |
| whether there is room: holds, funds, caps, places, the meter, streams' windows | Checked in order, by conditions that imply every answer that the trial assumed. Near a limit they fail, and the serial code decides. A hold is then taken by the table's ordinary method, and any verdict but a grant stops the node |

So caps, meters, ages and fairness are today's exactly, and nothing is placed by a hash that a member could aim at. A debit depends on no exact amount, so a hot balance spoils no trial.

A trial is given a hold only if the table would grant it as it stands. So it does what its input would do if that came first in the wave, and no method meets a state that no order could show it.
The first plan took every debit for granted, which would have run chains of payments side by side. But a Go method may loop over an amount that it has just debited, and nothing stops a loop.

A strand that runs ahead has no table of holds and no store that takes writes. Code that reaches for either gives the trial up, so a new feature is serial until someone makes it otherwise.
It also lacks the block's pages, postings and queries. Lanes, peers and forests are not closed off in that way: code that changes one must call `inTurn`, and only tests notice if it does not.

## What a liar can still do

A member or a faulty ledger can make trials fail, by sending calls that fight over a record. That wastes the other cores, and at most one more run of each job. A wave stops trying once its trials have used
the steps that the block has left, and a ledger whose trials mostly fail rests from them. Budgets stay those that one thread can bear.

## The options

| | |
| --- | --- |
| strands and parts: trees and keys split by hashes, as a rule of the ledger | A prototype replayed `cash` three times as fast on six threads. But the number of strands is then governed, and costs 30% in small blocks. Every cap and the meter must be divided, and checkpoints, sweeps, settlements and cuts all change. No serial run says what is right, and a payment that depends on another of its block runs twice |
| only methods run ahead ([the patch](paths/speculative-runs.patch)) | It gained at most 6% on `cash`, since a method's own code is a quarter of the thread |
| whole inputs run ahead, and checked in order | Chosen, for its oracle. We expected the step in order to be a quarter of `cash`'s thread, and so a gain of 2.2 to 2.8 times. It is over a third |

## What it gains

**The aim of 2.5 times for `cash` and `title` was missed.** That of 4 times for a dear contract was met.

`tools/replay.sh` gave these µs by the clock for a deal, on eight cores of an otherwise idle 32-core AMD EPYC virtual machine. They are the medians and ranges of three alternating runs.
The two series ran on different machines. In the second, the host kept the third run of fd96ad1 waiting for its cores, which gave most of the tops of its ranges.

| | 397c831 | 11634d2 | times | 397c831 | fd96ad1 | times |
| --- | --- | --- | --- | --- | --- | --- |
| `cash` | 26.8 (19.8 to 27.2) | 12.5 (11.4 to 13.1) | 2.1 | 21.5 (20.4 to 23.9) | 14.6 (11.8 to 24.7) | 1.5 |
| `title` | 20.7 (17.1 to 21.8) | 9.2 (8.9 to 10.5) | 2.2 | 16.8 (16.5 to 18.0) | 9.5 (8.9 to 13.4) | 1.8 |
| `cash`, one account in half of the deals | 20.9 (19.9 to 22.8) | 19.5 (15.0 to 19.8) | 1.1 | 21.9 (21.9 to 22.9) | 15.8 (14.7 to 16.0) | 1.4 |
| `title`, the same | | | | 18.6 (16.6 to 18.7) | 10.0 (9.6 to 12.7) | 1.9 |
| a Starlark method | 297 (239 to 310) | 52 (47 to 59) | 5.7 | 262 (246 to 271) | 53 (53 to 90) | 4.9 |
| chains of payments | 11.8 (11.6 to 12.5) | 12.4 (11.7 to 13.1) | 0.95 | | | |
| a nearly empty balance | 11.2 (9.5 to 11.7) | 10.4 (7.4 to 10.7) | 1.1 | | | |
| four counters | 11.7 (9.5 to 12.0) | 10.1 (9.8 to 12.0) | 1.2 | | | |

Chains and counters are hardly tried at all, so their ratios are noise. On one thread, fd96ad1 took 21.8 µs (20.9 to 26.0) for `cash`. On eight, all CPU for a deal rose from about 32 µs to 50.

**The step in order is the limit.** In profiles of `cash` it took 6.5 to 8.3 µs a deal, and the trials took about 27, spread over eight cores. A quarter of that step waits for memory that other cores have just written.
Releasing holds, with postings and the store's writes, is a fifth, granting them a tenth, and nothing else reaches a tenth.

| change | its own gain |
| --- | --- |
| postings are only listed in order, and encoded side by side | `post` fell from 1.5 µs a deal to about 0.6, in profiles from two machines |
| checkpoints are encoded side by side | the longest stop of `cash` fell from 102 ms (97 to 121) at 397c831 to 32 (29 to 37), in the first series |
| each peer's batches are sealed side by side | not timed alone. It had been 0.5 µs a deal |
| queued jobs are tried in lots, and fetched ahead | the difference between the series in the third row. A member with half of the deals is heavy, so its work is queued, and each input is tried twice |
| trying the votes at the end of a block | taken out. Accepting a trial fetches as much memory as casting the vote does |

### What is left to try

- **Overlap the two steps.** A deal would then take about 8 µs instead of 12. But trials would read the holds and the store while those change, so both would need versions.
- **Release by key.** A wave of commits has nothing to check, and takes 2.2 µs of the step in order. That needs a table of holds and a store that are split by key.
- Try rejections, queries and numbered logs ahead. Let Starlark, whose steps are bounded, take a debit for granted.
- Trials show no reads to `prefetch`, so it learns nothing new while threads are lent. Cold states were not timed.

## When threads are lent

Threads cost half as much CPU again, and a wave waits for its slowest. On a machine with a load of 56 on 32 cores, eight threads replayed `cash` in 40 µs a deal, and one in 25. So `internal/validator/crew` lends them only while one
thread would be more than half busy, and takes them back for ten seconds if the executing thread spends half of its time waiting. At 10,000 deals a second `cash` keeps a thread about a quarter busy, so they stay off.

## What the tests found

`TestThreadsChangeNoResult` fills three ledgers' blocks with random trees under one low limit, and compares a replica with threads at every block. Replays of the standard mix gave the right digest from the first run,
and this test then found three wrong results at once. None was released.

- A trial looked for a memo on a page of its own block in its own, empty, pages, and took the id for new. Other strands now lack such state altogether.
- A trial that shed a late segment changed its lane's patience before it was given up.
- A lane's patience could change between a trial and its turn.

Reading found a fourth: the bound on a claim's work used the size that its record had at the trial, so one that had grown since could have stopped the node.

### Beside the rules of formats 6 and 7

Those rules were written without trials in mind, and a trial that is given up changes no result. So the comparison of replicas passed while no payment stood: weighing a change against its rivals reached for the table of holds. `TestPaymentsStandSideBySide` now counts the trials that stand, in each phase and after cuts.

- A claim's funds must cover the tree's unmatched debits. Its lowest running sum is not enough, since a credit in one branch hides a debit in another. Without that, a claim was admitted and then refused, which stops the node.
- A vote can raise its sender's lag, on which the other votes of its batch depend. So a batch whose time is before the horizon is not tried at all.
- The throng also runs through two cuts, and while one ledger's clocks fall behind. Every test whose ledgers restart after each block repeats the block with threads too.
- Greetings measure a lag before the first deal. That had made the tests of an unknown lag pass with their rule taken out, so their clocks now fall behind after the greetings.

## The review

A second reading of the design made these findings.

| finding | what was done |
| --- | --- |
| a claim that is admitted and not granted would stop every validator, and again at each restart | blocks that are replayed from the log get one thread |
| Go contracts now run side by side | the manual has always forbidden variables that outlive a method. The changelog gives the step, and `threads = 1` turns it off |
| drop each check in turn, and see a test catch that | `make mutants` plants 18, and all were caught within 300 seeds |
| mix the numbers of threads in tests | a quarter of the simulator's worlds, and every third whole validator, have shuffled threads. A devnet does not, since it is used for timing. One run of 42 processes, with three threads forced on the odd seats and twelve killed, passed its audit |
| pacing must count the whole block | a block with threads counts by the clock |
| overlap the step in order, or split it by key | not built |
