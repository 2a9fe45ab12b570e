# A ledger that was founded again lost its ports, and more

**Found by** a model that read the manual's warning about it.

**How it showed.** The new ledger had no ports. A confirm that was still listed was never sent, so a title had moved and its payment stayed in escrow. A port that was opened again never reconciled,
since it had no tally. The manual said to let the orders end first, but a ledger that has lost its keys cannot.

**Cause.** An export had only the contracts' keys, the used ids and the timers, and nothing made the author of new state think of it.

**Fix.** `ledger.Estate` either exports each kind of state or names it as left behind, with what to do. `TestNothingIsLeftBehindInSilence` fails for a prefix or a saved field about which nobody has decided.

| what was dropped | now |
| --- | --- |
| ports, their ids, tallies and marks | exported. They begin stopped, in a higher series. A genesis that does not fit them is refused |
| endings and splits | exported, and listed again |
| tries with no answer | exported as cancels, which is also what an idle ledger makes of them, so exports still agree |
| holds of undecided deals | exported as splits, which keep the audit from reconciling until a repair ends them |
| a numbered log's step for a cut, if it had had no entry since | exported. The new founding counts as a cut too, since an export may lack blocks. Without that, a number was given twice |
| the rejection of a timer whose fallback had not run | exported. The rejected method ran again |
| timers that a ledger of format 4 had inherited | exported again |
| delegates, drafts, observers, sites, members, limits, the scheme and contracts | named. They rest on signatures for the old consortium, or belong to the plan |

Refusing an export with open orders was the other option. It would have left no way out in the one case that needs an export.

**Tests.** Those in `ledger/estate_test.go`, and `TestAGenesisMustFitThePortsOfItsFirstState`. `tools/ports/refound.sh` does it all with validator processes, PostgreSQL and anvil.
