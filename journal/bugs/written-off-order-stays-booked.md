# A lost order that was written off stayed booked in history and in the mirror

**Cause.** The ledger keeps nothing of a booked order, so it had no deal for which to emit a `split` event.

**Fix.** A repair names the deals of the booked orders that it writes off or has tried again. The command takes them from the port's journal.

**Limit.** `--lost` names no order, so it emits no event. `status` shows those deals as split.

**Test.** `TestALostOrdersPartiesHearOfItsRepair`, and `tools/faults/written-off-order-stays-booked.sh`.
