# Dry runs measured any hidden balance that a contract let them try

**How it showed.** A member with more money than the FX desk found the desk's position to the cent in 50 dry runs. [Three](dry-run-reveals-payees-balance.md) [earlier](full-advance-measures-capacity.md)
[fixes](financing-reveals-duty-collected.md) had reordered Harbourline's contracts, which helps only against a member who is too poor to try.

**Cause.** A dry run was judged against every balance, and costs nothing.

**Fix.** From format 5, a dry run takes for granted a change to a balance that none of its signers may read. One signer is enough, since each has consented to the others' rehearsals.
The outcome names the ledgers, for debits and credits apart, because nearly every payment credits a hidden balance and only a debit is likely to fail.

The word travels in votes, since a long trace loses spans. It reaches the client as a first span of the trace, in fields that already existed: earlier SDKs refuse an outcome or a trace with a new field.
The text of `events` and `verify` at first left it out.

**Earlier clients.** They do not show that span, so they printed "would commit" for a debit that nobody had judged. Now the ledger never gives such a dry run the status "rehearsed".
It states a refusal with the result and the trace, and today's SDKs read that as a rehearsal in part. The same goes for one that would have asked a port.

| option | why not |
| --- | --- |
| a flag in the call, by which a client says that it knows | format 4 refuses a new field, a draft's rehearsal is signed in advance, and an earlier client also reads others' dry runs in history |
| a fault beside the status "rehearsed" | the earlier Go SDK ignores it |
| a rejection | "will never commit" is false too |
| a new status, or a new code | the earlier `batch` would not send a file whose check got that, and the earlier TypeScript SDK calls an unknown code a rejection |

**Credits.** An unjudged credit can fail only by taking a balance past 2^63 − 1, and earlier clients printed "would commit" for that too. Nearly every payment has such a credit, so refusing all of those would end
their dry runs altogether. Now credits that come to over 2^62 on one hidden balance are stated as a refusal, as a debit is. That depends only on the call, so it tells nothing.

One case is left: a smaller credit to a hidden balance that already holds 2^62 or more. It cannot be closed without a leak. A credit of 5 must be "rehearsed" for a balance of 10, and must not be for
2^63 − 1, so the answer would depend on the hidden balance. Today's clients say "not judged" in every case.

| option | why not |
| --- | --- |
| judge credits exactly | 63 dry runs with chosen amounts would measure any payee's balance |
| also refuse when the balance is 2^62 or more | it closes the case, but tells anybody who can rehearse a credit that one bit of the balance |
| cap balances at 2^62 | stored balances and programs of 397c831 may be above that |

The refusal for earlier clients has since been removed, with the formats that they need.

**Test.** `TestADryRunJudgesOnlyTheBalancesThatASignerMayRead` in `internal/ledger`.

**Limits.** A contract that reads a hidden balance can still tell of it, and a real call that is rejected still does. A call that has passed through a ledger of format 4 is judged as before, since
its root might not be able to say that it was not.
