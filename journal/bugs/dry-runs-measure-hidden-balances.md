# Dry runs measured any hidden balance that a contract let them try

**How it showed.** A member with more money than the FX desk found the desk's position to the cent in 50 dry runs. [Three](dry-run-reveals-payees-balance.md) [earlier](full-advance-measures-capacity.md)
[fixes](financing-reveals-duty-collected.md) had reordered Harbourline's contracts, which helps only against a member who is too poor to try.

**Cause.** A dry run was judged against every balance, and costs nothing.

**Fix.** From format 5, a dry run takes for granted a change to a balance that none of its signers may read. One signer is enough, since each has consented to the others' rehearsals.
The outcome names the ledgers, for debits and credits apart, because nearly every payment credits a hidden balance and only a debit is likely to fail.

The word travels in votes, since a long trace loses spans. It reaches the client as a first span of the trace, in fields that already existed: earlier SDKs refuse an outcome or a trace with a new field.
They do not show it, though, so upgrading them is a step before the switch. The text of `events` and `verify` at first left it out too.

**Tests.** `TestADryRunJudgesOnlyTheBalancesThatASignerMayRead` in `internal/ledger`.

**Limits.** A contract that reads a hidden balance can still tell of it, and a real call that is rejected still does. A call that has passed through a ledger of format 4 is judged as before, since
its root might not be able to say that it was not.
