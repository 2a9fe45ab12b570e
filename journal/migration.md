# Leaving format 1

## The problem

Commit 84d74fa writes no checkpoint when it stops. Its folders therefore end with up to four seconds of blocks that are
only in the engine's log. Those blocks were certified, members hold receipts for them, and other ledgers have consumed
their batches. Format 2 changes nearly every rule that produced them: messages, clocks, ids, metering and wording.

## Options

| option | why not, or why |
| --- | --- |
| Ask for a clean stop | The old binary has none, and may give no help. A killed ledger must open too. |
| Execute the last blocks under the new rules | Their headers would differ from the certified ones, and a saved commit could become a refusal. |
| Rebuild the state from the archive | It holds outcomes and events, but no writes or holds, and it is synced only at checkpoints. |
| Keep both behaviours in the core | Every rule would have a branch on the format, in code that is about to be rewritten for speed. |
| **Freeze the old ledger beside the new one** | It costs about 3,400 lines that never change. The core knows nothing of format 1, and the notary and the archive need no special case. |

The frozen copy is `internal/migrate/format1`. It has its own messages, limits and request parser, because all three
changed in format 2. It shares the contract library, which keeps its old verdicts for a host with the method `Format1`.
The live part of `internal/migrate` is about 200 lines.

## Where the seven switch

They switch at the first payload that carries format-2 clock readings of three seats. The first plan was the first
payload whose version field says 2. That is wrong: under 84d74fa a lying leader could order such a payload, and it was
certified as an empty block, so a replay would have switched too early and diverged. Readings are now signed under a new
domain, and three of them include one from an honest validator that runs the new binary.

## What becomes of trees in flight

Translating half-run trees would need the secrets and votes that format 2 chains into every call, and format 1 never
made them. So no message of format 1 is acted on after the switch, though each is still consumed and the streams' numbers
and chains go on.

| at the switch | afterwards |
| --- | --- |
| undecided, at its root | It is refused as retryable by the first sweep. |
| committed, and not acknowledged by a participant | The commit is sent again, in the stream's first batch of format 2. |
| undecided, at a participant | Its holds and events stay, and the participant asks the root. An abort for an unknown tree comes behind the repeated commits. |

A participant's shared locks lapse with their lease, as usual, so a root that stays down strands none. Ledgers need not
switch together.

## How it is checked

`internal/migrate/testdata/make.sh` made the test data with the old binary. It has two-ledger devnets on each engine that
were killed under load over a slow link, one ledger that was killed inside a handover, and every payload and header of
Harbourline's six ledgers through contention and a cut. The tests run real validators on copies of those folders. At the
switch each of the two ledgers has 7 undecided trees of its own, 7 of the other's, and 8 unacknowledged commits. Without
the repeated commits, the audit finds payments that are debited and never credited.

## Two faults of recovery

**A binary that had dropped an old contract version could not fill an empty disk**, because a founder replays from the
genesis. It now fetches a snapshot when it lacks a version and has a later one of the same contract. Fetching for every
missing version was rejected: a validator that only awaits a new binary would download the whole state at each restart.
The earlier tests missed this because they upgraded contracts and wiped disks, but never both.

**A ledger that was restored from a backup certified calls until a peer happened to prove the rollback.** A restore now
leaves a mark, and a marked validator signs no new block until five validators of every other ledger have shown their
positions. Refusing clients at the door would not do, since an unmarked validator can forward or propose their calls.
Withholding the signature covers every route, and also keeps conflicting batches from being certified. An ordinary
restart has no mark and waits for nobody. The earlier tests missed this because the peers in them were always up, so the
proof came before any call did.
