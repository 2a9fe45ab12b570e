# Leads about cuts

Testers and fixers of format 6 left these. None in the first table has been shown to be a bug, or to be none.

| lead | source |
| --- | --- |
| With `local_history_mib`, the archive writes old history to storage without [proving its chain](a-shipper-proves-its-chain.md). It replaces a file only if the epoch and both heights coincide | Reading `Cold.Put` |
| A faulty ledger that certifies a false mark of a prefix may stop every first `batch` run under that prefix | Reading `prefix.go` |
| At a round trip of 2.4 s, a new TypeScript client refused 297 of 400 calls with "the ledger is making no blocks" | One run, on a heavily loaded machine |
| A closed ledger cannot overrule an expulsion that it is about to adopt. `propose ledger` says that there is nothing to change | One recorded run |
| If no founder answers its drafter, `propose ledger` still drafts a new ledger's first proposal, which ends the vouching | Reading `propose_first.go` |
| After a cut with a loss, trees in flight at a later whole cut may keep their holds on a holder in format 5 | Reading `unheard.go` |
| A ledger that cannot check the tags of deposits takes a faulty peer's word for how many cuts it had accepted | Reading `deposit.go` |
| An absent shipper whose backup ends at a handover that a cut rewrote may be told that the machines were put back | Reading `own.go` |
| `recover --dry-run` may take a folder's lock from a validator that is starting | One run |
| A keeper knows no cut that was made after its last checkpoint | Reading `retire.go` |
| `--reuse-prefix` with the signers in another order probably pays twice. So does a file that e06120f6 has paid, if only its co-signer sends it again | Reading `prefix.go`, and one run |
| `propose ledger @all` fails for a new ledger while an expelled founder is gone, as at e06120f6. Naming the ledgers works unless only one founder is left | One run |
| The second run of a file with two roots, of which one was cut, may be refused as too old after 90 minutes | Reading `checkMarks` |
| In a sticky folder, a second user's `accept` and `checkpoint` fail to rename | Two runs |
| A rival cut's backup that was given up, and not moved away, can be taken over four sound folders | Two dry runs |

## Followed up

| lead | verdict |
| --- | --- |
| A cut admitted a loss though the folders had survived. They were killed during a change of scheme | Fixed: [the block of a handover was left out](bugs/cut-drops-block-of-handover.md). It is now kept, and the cut still admits a loss |
| Commits that only a passed-off block has may never reach the peer | Fixed: [commit-under-a-used-batch-number](bugs/commit-under-a-used-batch-number.md) |
| A rival's receipt from the present epoch may condemn a sound checkpoint | Fixed: [rivals-receipt-condemns-sound-checkpoint](bugs/rivals-receipt-condemns-sound-checkpoint.md) |
| Below a cut's full list, a liar may give a copier a true header with junk signatures | Fixed: [copier-keeps-false-signatures](bugs/copier-keeps-false-signatures.md) |
| A confirmed deal was on neither ledger after its root's cut admitted a loss | No bug if it was only saved: a cut undoes a commit that had reached no peer, and the call can be sent again. One that had is named as split. `TestACommitIsOnNeitherLedgerOnlyIfItHadReachedNoPeer`. The run's record is gone |
| A co-signed call that was rejected in attempt 2 was recorded as attempt 1 | Fixed: [a withdrawal kept no attempt](bugs/withdrawal-changes-rejection.md). The cause is inferred from a test with the same symptom |
| Three holders were cut to before their expulsion of a root, and one came back without it | Fixed: [ledgers-cut-together-lose-expulsion](bugs/ledgers-cut-together-lose-expulsion.md) |
| A root that loses its listed marks in its own cut may name a false split | Fixed: [cut-root-doubts-listed-deal](bugs/cut-root-doubts-listed-deal.md) |
| `batch` takes a rejected query for a ledger without that member | A bug: [batch-moved-to-another-root](bugs/batch-moved-to-another-root.md) |
| "drops an old round trip" in `explorer-truth.test.ts` ran out of patience | [The test's own fault](bugs/unsteady-tests.md), and mended |
| After a whole cut and then one with a loss, an unmarked cursor is told to undo everything since the whole cut | It is, and that is no wrong answer. The second cut may be the admission that the first was not whole, so a bare height between them could be of either history. The reader resumes at the very block from which it undoes, so it misses and repeats nothing, and `@1` says which history it meant. `TestABoundAtAHeightThatWasUsedTwiceIsRefused` has the case. No cut of format 7 is whole |
