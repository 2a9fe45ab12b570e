# A call that may have been carried out waits

**Problem.** Seven bugs of 356aa418 had one cause. After a cut or a new founding, only the port guarded against a second payment, and only
against a call that reached it. A call that ran again could be rejected on the way, and a timer could then record a default. Each earlier fix
had covered one more path to the port.

**Rule.** From format 8, a call that may have been carried out in lost blocks is decided only as a split. The rule sits where a root decides
(`whyUndecidable`) and where it answers (`veil`), in `internal/ledger/port_doubt.go`, so it does not matter which way the call goes.

| who knows of a payment | how the root learns |
| --- | --- |
| an order that was open at the cut | the port's book has its deal |
| the outside system alone | a quorum of witnesses name the deals in their audits, or say that they cannot |
| another ledger's port, or a peer's records from before a new founding | that ledger promises a list in its `Done`, and sends it once its ports are in no doubt |

| other option | why not |
| --- | --- |
| Keep the ledger closed until its ports have spoken, with a command to set one aside | A closed ledger would have to take reports and queries, and a dead connector would hold up new calls too. An open ledger with its old ids in doubt is what setting a port aside would give anyway, and needs no command |
| Hold every old id until operators have repaired the port | It needs no new report, but members could not make any lost call again until then, even where the audit names the one paid deal |
| Refuse the doubted call | A refusal says that the call has changed nothing. `too_old` with a standing outcome already means "not known" to the programs of 356aa418 |
| Believe a peer's list at once | A faulty peer could have any id reported as split. Its claim only makes a call wait, until the call reaches that peer or operators agree |
| Have `genesis assemble` compare the exports | A plan may give only a state's hash, and the ports need the exchange between ledgers anyway |
| Hold all of a ledger's timers at a peer's cut | Timers that never leave the ledger would stop for another's trouble |
| Mix the block's digest into an order's id, against ids that a put-back draws twice | Ids are dense so that a ledger can say which it has drawn without keeping them. Audits compare terms instead |

**Cost.** A ledger that has had no cut pays two comparisons for each decision. After a cut, ids with no date wait for the first audit, which
took under 3 s in the fault scripts, and for operators if the port lists no terms and has paid anything. A port with no connector needs
`--all-named`. A peer's cut needs `propose timers` on each ledger whose timers reach it. An export has one more line for each call of another
root that has no UUIDv7. No throughput was measured.

**Wrong guesses.** The reason for the wait was first put in the outcome's own fault, which the TypeScript SDK of 356aa418 reads as a refusal.
A root first ignored the list of an expelled peer, which never sent it again. The search in `sim/cuts` found that, with seed 9 of its ports.

**Limits.** A port that was opened in lost blocks is [known only to peers and operators](bugs/lost-port-rejects-paid-call.md). A ledger that is put back
can [book a deal on a lost hold](bugs/deal-is-booked-on-lost-hold.md) if the outside system lists no terms.
