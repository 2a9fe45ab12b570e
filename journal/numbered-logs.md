# Numbered logs

## The problem

A gapless number is a record that every deal changes. On a ledger 80 ms from the root, it serves under ten deals a second.

## The design

An append is a reservation on the log's head, and its entry waits among the tree's events. The ledger numbers it when it applies the tree. Reservations already go together and keep readers out, and events
are already saved, parked, settled and rolled back to the counted votes. So no message changed, and the state has one new field.

| choice | the other options |
| --- | --- |
| Entries are plain records, under keys that contracts cannot write | A third kind of value would have needed its own queries, listings, read rules and exports |
| The head is a record | As a balance it would have had a posting for each entry, beside the event that says the same |
| The append holds only the head, and a reader of any other key of the log takes the head first | A reservation on the whole prefix is neater. But while any prefix is held, every lock on the ledger must look for it |
| An entry that exists is read with no lock | One look at an old invoice would otherwise stall every append for a round trip |
| Keys with `/@log` are barred on sight | Barring them only where a log exists would need a read for each write |
| The event is of no contract | One of the contract's could be forged by a method that emits names of the caller's choice |

A first state, or format 4, can leave other values under those keys. The first pending append therefore looks for them and fails its tree, so that no commit can meet one.

## Cuts

At first a cut that lost entries gave their numbers again, since nobody knows how many were lost. So two signers could each hold a certified invoice number 8.
Now **each cut adds 10^12 to every later number**. The high digits tell the histories apart, the low twelve still count the entries with no gap, and the first event after the step names the entry before it.
Rival cuts then gave the same numbers, so [the cut's digest now chooses the low twelve too](features-across-cuts.md).

| option | why not |
| --- | --- |
| a field for the cut beside the number | every program that prints only the number would still print it twice |
| skip what the lost blocks could have held | nobody knows how many blocks there were, and the old validators may still be making them |
| go on from the next multiple of 10^12 | a length from a first state may lie just below one, and the count of entries would be lost |
| skip only if the cut admits a loss | two liars can hide blocks from a whole cut |
| skip only in logs that exist at the cut | a lost block may have begun a log |

A ledger that has had no cut pays one comparison for each entry. `TestNoNumberIsGivenAgainAfterACut` gave the number 4 three times before this.

## What it carries

`tools/faults/hot-state.sh` measures it, and checks the numbers through aborts and crashes. The figures are in [the manual](../docs/contracts.md#hot-state). In the simulator, `TestLogSeeds` holds every read of a
length against a serial replay, and every event against the entry that it names.

Those figures are from one run of 67e45c3b on a shared machine, with priority on all 32 cores. Four runs on four cores of that machine, which others' runs sometimes took, gave the log 6,522, 2,819, 2,538 and 4,819 deals a second.
No run had a gap or a repeat.

From format 8, [different roots take turns](order-of-logs.md).
