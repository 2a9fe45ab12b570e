# Verdicts on the leads of three testers of e06120f6

One tester followed a reviewer's suspicions, one checked a record under load, and one spent a day as a new user. Each listed other places that might have the same mistake, and leads that it had not tried.
A verdict rests on reading the code or the linked entry, unless it says "run".

## Cuts and recovery

| lead | verdict |
| --- | --- |
| A root presumes an abort for a tree from before a peer's switch to format 5 | [Fixed](bugs/cut-mixes-healthy-ledgers.md). The switch counts all earlier records as gone, so that time is an unlisted period, in which a tree stays in doubt |
| Every kind of proposal outlives a cut | [Fixed](bugs/outdated-proposal-gives-access-back.md) in format 6. The era is checked before the kind is looked at |
| A cut undoes dismissals, contract versions and limits | **Still so**, when it admits a loss (run, with a dismissal). No other ledger has a record of these. The ledger enacts them again while it is closed (run), and the runbook now has that step. [Numbers of versions are not used again](bugs/cut-reuses-version-number.md) |
| Sent records leave out long proofs too | Fixed in format 6, whose records keep their proofs. The cap is only for those of format 5, and a holder in format 6 stays in doubt |
| A made-up receipt bars every cut | No bug. It is one that the operator has passed, the refusal names its file, and the cut goes on without it. A receipt of an epoch whose handovers are lost cannot be checked, and ignoring a genuine one would lose deals |
| A trial founding overwrites the notes of the epoch and of a signed cut | A bug (run), now [fixed](bugs/trial-erases-epoch-note.md) |
| A root calls a lost deal applied just after `health` passes | [Fixed](bugs/split-omits-a-ledger.md) |
| A cut that loses the acceptance of a peer's cut trusts that peer's old validators again | No bug within the bounds on faults. The ledger stays closed until that peer has accepted its cut, which takes a quorum of the old set approving a proposal on the abandoned history. `health` names the missing acceptance, and [`propose cut` repeats it](bugs/lost-acceptance-keeps-ledgers-closed.md) |
| Settled commits are reported with no participants | Fixed. They carry the proof, which names them. Without a proof, the split names [those that may lack it](bugs/format-5-record-hides-second-loser.md) |
| A deal that was named as split runs anew | [Fixed](bugs/split-omits-a-ledger.md) (run) |
| A cut while a rotation is under way | [Fixed](bugs/whole-cut-drops-rotation.md) |
| A cut with expelled peers | [Fixed](bugs/expelled-peer-splits-healthy-ledgers.md) |

## Clients

| lead | verdict |
| --- | --- |
| Closing a Go client ends held calls that it then sends | [Fixed](bugs/refused-call-commits-after-cut.md). Any ending takes a call out of its queue |
| TypeScript calls a call refused at a cut, and it commits | No bug. A call that has been sent ends as unknown |
| TypeScript's outcome of a split that is sent again has no `droppedBy` | Fixed in format 6, where the root answers with the split itself (run in Go; TypeScript copies the same field) |
| `call --dry-run --id` and the gateway ignore a used id | [Fixed](bugs/dry-run-ignores-used-id.md) |
| `validator backup` and `call --receipt` overwrite other files | Fixed, [the one](bugs/backup-replaces-any-file.md) and [the other](bugs/output-replaces-any-file.md) |
| A follower with `--observer-alone` waits, and does not ask the validators | No bug. That is what the flag asks for, and no entry is left out |
| Refusals of probes came 2.7 s late | Not looked into. The answers were right |
| `devnet upgrade` of a killed ledger hangs | A bug, now [fixed](bugs/devnet-upgrade-of-observer-hangs.md) (run) |

## History and backups

| lead | verdict |
| --- | --- |
| After an observer's gap, a statement of an earlier period is `pruned` | So it is (run), and no figure is wrong. Postings are found by links from later ones, and those lead into the gap. The error [now says so](bugs/gap-does-not-say-where-history-resumes.md) |
| A seat that missed a cut sets all its history aside, and the note of what is in storage with it | [Fixed](bugs/cut-drops-observers-history.md), by the same code as for an observer |
| A new backup key restores nothing, or is not read | [Fixed](bugs/new-backup-key-restores-nothing.md) |
| A failed delete holds up history too | [Fixed](bugs/undeletable-bucket-ends-backup.md) |
| Wrong keys, permissions, another's shelf and a deleted checkpoint are called damage | [Fixed](bugs/outage-called-damage.md) |
| Lists hang, and slow storage never gets a file | [Fixed](bugs/long-list-ends-shipping.md). A hung mount was not tried |
| A shipper that is cut off raises no alert | [Fixed](bugs/dismissed-shipper-raises-no-alert.md) |
| Killed writes stay in a folder | [Fixed](bugs/killed-write-stays-for-good.md) |
| A statement from storage is very slow | Only slow, and left |
