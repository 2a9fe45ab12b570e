# The independent check of ports and timers

[`tools/promises`](independent-check.md) knew nothing of timers, changes or ports, and none of its runs missed enough blocks to leap. A model that wrote none of those features added them.
They run in every scenario but those of a switch of format and of cuts. On two busy cores, `--brief` took 70 s with them and 65 s without, in one run of each.

| promise | load | what the judge demands |
| --- | --- | --- |
| `fired` | Timers move money between two ledgers. A quarter are rejected and fall back, and half race with their removal | Each ends once, by its firing, its fallback or its removal, and none fires early. A firing then counts as a commit, so its writes, postings and events are looked for like any call's |
| `fed` | The auditor and a member follow four ledgers' changes, and resume from a cursor every 41 blocks | Each commit appears once, with just what it did. The changes lead from the first state to the last. The member gets its own share, in order |
| `matched` | Deals pay in a system inside the driver. It rejects some, and others fail or time out once held. Its two witnesses are replaced every 7 s | One hold is confirmed for each commit, after the decision and before a client hears "booked". Every other hold is cancelled |

`TestPlantedFaultsOfTimersFeedsAndPortsAreCaught` plants 23 faults in a record, and each is caught. Three were also planted in the product, for one run of `--brief`: an `unschedule` that removes nothing,
an SDK that asks nobody to vouch for changes, and a port that confirms aborted deals. They gave 37, 8 and 7 violations.

Scenarios 19 and 20 keep 20 MB of changes from a killed seat and a paused one, fail unless a log says `leaping over`, and then need both seats for a quorum.
They go on to offer 60 times the rate for 15 s while validators are killed, restarted and wiped, and fail unless calls were refused as `overloaded`.

## What it found

**[A liar could choose the code of a decline](bugs/a-liar-chooses-the-code-of-a-decline.md).** No run showed a loss, or a deal that was half applied.

Scenarios 1 to 4, 7 to 11, 13 to 18 and 20 were each judged clean once, on commits from df8b5163 to b699acb0, at 30 or 40 calls a second on a shared machine. Scenario 15 ran without the additions.
One run each of 5, 16 and 18 failed its time limits. Each stalled just as a benchmark with a higher priority took all the cores.

In scenario 19 both seats leapt, and 12,000 of 42,000 calls were refused as `overloaded`. Its one violation was that a revoked delegate's call got that code too. The SDK refuses
an unsent call so, which says nothing about the key. The driver now sends such a call again, and still fails on a certified refusal.

Scenario 6 failed because the judge still wanted a draft for an old version to be rejected, though that is now refused. It now allows just those two causes, and looks at every attempt.

## Wrong guesses

- A seat that had missed 20 MB was expected to leap. It replayed, because it had left before the ledger's first busy checkpoint, and changes are kept only from there.
- Metrics were expected to name no member. They name a port's witnesses, as the manual says, so the check lets that one label pass.
- No hold was expected to outlast the load's deadline of 4 s. A firing has 10 s or more, so a hold that began while one ran is now counted from that firing's decision.

## Checks that had become weaker

A second reading of the changes to existing tests since cc7c8982 found three, which are as strict again.

- The test of a log across cuts looked only at events, and no longer at the stored entries.
- The simulator of cuts passed over ports' `split` events. A ledger that has lost nothing may now name none.
- A field counted as mutated if it had only been filled in an invented message, which is likely to be refused for another reason. The rarest field of a batch is now really mutated 6 times in 500 seeds.
  If a change takes that to none, give the rogue a trick that reaches the field.

## Not checked here

Timers, changes and ports across a cut or a switch of format; lying witnesses; timers that repeat; a leap of all the clocks; the mirror; a real database or chain; a leap under liars; and the loss of unsynced writes.
