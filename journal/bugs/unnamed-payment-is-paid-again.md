# A lost deal that no audit could name was paid again

**Found by** `tools/faults/port-with-own-contract-pays-twice.sh`, which showed 300 paid for 200, at 356aa418.

**Cause.** A repair made a split of a lost deal only if the order's terms named it. That is not so on a chain, for a port with its own contract, or for a service that lists no terms.
`--lost`, and `--confirm` of an id that only a lost block had drawn, accepted such a payment too.

**Fix.** From format 8, once a repair accepts a lost payment without its deal, [no call that could be that one is decided](../paid-calls-wait.md), until operators say `--all-named`. They name deals with `--paid`.
A UUIDv7 from after the repair cannot be one, and nor can a deal of another root that has had no cut. A ledger that is founded again inherits the bar.

| other option | why not |
| --- | --- |
| Put the deal into the order's id | An id has 16 bytes, all in use, and a chain keeps only a tally |
| Believe the terms of a port's own contract | Its caller may have chosen them, and could have another member's id split. It helps no chain |
| Keep the port stopped until every deal is named | Operators who cannot find a deal would have to give a false word before any business went on |

**Limit.** As with a peer's unlisted period, a UUIDv7 is taken at its date. One from a clock that was ahead by more than the whole recovery took passes as new.

**Tests.** The search in `sim/cuts`, whose operators name the deals and whose judge counts the payments of each part. That script, and `TestNoDealThatCouldBeAnUnnamedPaymentIsPaid`. `TestAForgottenOrderIsInThePortsJournal` covers a smaller gap: an order that `--forgotten` had entered was in no
journal, so an audit could not have named it after a later restore of the outside system.
