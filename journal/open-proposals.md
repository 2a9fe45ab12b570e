# Proposals that are open together

## The problem

A proposal had one change, and carried its ledger's next number. Admitting one member to six ledgers took 30 approvals, a hundred members took 3,000 that could not
be gathered side by side, and enacting anything voided whatever else was collecting approvals. Adding a ledger to 6, 7 and 8 took 55, 67 and 79 commands.

## What a conflict is

| option | |
| --- | --- |
| any proposal since, as before | Safe, but a week's gathering of approvals is lost to an unrelated change |
| none: the ledger checks each change when it comes | An approval of "admit X with key K" could undo the replacement of K after its theft |
| the proposal carries a hash of what it replaces | Our first choice, since it needs no state. But X is absent both before an admission and after a removal for cause, so a forgotten second admission would still apply |
| a counter for each kind of change | Two admissions of different members would conflict, which is the commonest case |
| **the count at which each subject last changed** | Chosen. The proposal's old `number` is the count that its proposer saw, so the rule of format 4 is the case in which everything is one subject |

The count misses two things. A handover changes the validators with no proposal: "give seat 3 to B" could be approved while A waited for that seat, and then unseat A, or unseat
the last validator once a removal had moved it there. And a cut can put the count back, after which other proposals use the same numbers. The proposal's epoch covers both.

A refusal is stored like a success, and counts as a proposal. So an expired one stays expired if the ledger's time is set back. A proposal with no expiry is still taken in format 5, under
the old rule, so that older programs and files work. It needs no expiry, since any other proposal voids it.

## All or nothing

Undoing changes would need a journal through streams, holds and the store, since an expulsion fails trees and a registration sends batches. So each kind is split into a check and
a change that cannot fail. We expected distinct subjects to make all checks independent. They do not for observers, who share a limit and must differ in keys, for a site, whose
validator may come in the same proposal, or for a registration beside a change of size. Those only replace fields of the charter, and are put back. Settlements, fences, cuts and
changes of scheme or format stand alone, since nobody needs them in bulk, and each has checks of its own at `approve`.

There is still one file for each ledger, in a folder. One signed message for all ledgers would save signatures that nobody counts, would show each ledger the others' changes, and
could not include a ledger of format 4. Such a ledger gets a series of numbered proposals from the same command.

## Asking again after an approver has left

The ledger always repeated a stored answer, but validators turned the decree away for lack of a present quorum, and `enact` could only say "may have been enacted".

| option | |
| --- | --- |
| a query by digest | `enact` needs no key today, and a query does |
| admit any decree whose digest has an answer | Anyone who could guess a proposal could fill the pools with keys of their own |
| **admit it if it has an answer, and a quorum of any epoch** | Chosen. The answer is certified as before, and only those who hold the file can ask |

That a proposal was *not* enacted is the word of f + 1 validators, and is not certified. In format 4 nothing changes, since a validator of 397c831 would take such a block for a forgery.

## Members in the store

The members were part of the saved ledger, which every checkpoint writes whole: 0.45 MB/s on an idle validator with 40,000 of them. They are now keys of the store, from the end of the first block in format 5,
which serves a genesis, a switch and a cut alike. A test shows that the saved ledger does not grow with 500 admissions. We have not measured the disk rate again.

## Sites

| where a site is kept | |
| --- | --- |
| in `Validator` | That goes into headers, which older clients parse exactly |
| in each validator's settings, reported by `health` | Unknown just when that site is down, and of no use to a later rule that chooses leaders |
| **beside the set, in the charter, by name** | Chosen. The public file carries it into the genesis or the rotation |

A dangerous layout is a warning and not a refusal, since a pilot in one building is a fair choice. Validators that name no sites get no warning at all.

## Evidence

`tools/govern.sh` plays five operators against real validators. On six ledgers, admitting 100 members and adding a ledger each took seven commands. With two ledgers on 397c831's
binary, the same seven commands enacted 200 numbered proposals. Adding a ledger to 48 has been tested only in memory. A seeded test compares the ledger with a model that keeps
the whole history, and the simulator sends two of every three changes that can be joined together with an admission.
