# Previews: two delays for a hop

## The problem

A hop takes three message delays: the proposal, the votes to notarize, and the shares. With previews, the source's leader executes its own block early and shows the uncertified batches to the
destination's leader. That one proposes them, and its validators vote only once they have joined the source's shares. The proposal and the shares then travel together.

## What they would give

D is a delay, e the time to execute and sign a block, s a sync and a join, and w the wait for the next block. Today a hop is 3D + e + s + w.

With previews, two paths meet at the destination's validators. The preview needs e + D + w + D, since no leader may execute before its own inputs are certified. The shares need D + e + s + D.
So a hop is 2D + e + max(w, s). That saves D + min(w, s) in each of six hops. The wait for a block is not hidden, which we had first assumed.

| layout | wires of a hop, today and with previews | p50 in virtual time, with several open slots | the most that previews save |
| --- | --- | --- | --- |
| four sites, led from Europe | 25 and 17 ms | 239 ms | 6 × 11 = 66 ms |
| the same without London | 97.5 and 95 ms | 838 ms | 6 × 5.5 = 33 ms |
| all validators 80 ms apart | 120 and 80 ms | 916 ms | 6 × 43 = 258 ms |

Without London every quorum has both Frankfurt and Virginia. Frankfurt cannot sign until Virginia's vote has crossed, and Virginia cannot vote for the next ledger's block until that share has crossed back.
So no design in which only certified inputs get votes can beat one round trip, and today's hop is within 3% of it.

## What they would cost

- Every validator joins each source's shares, where it now makes one batched check. With four sources and 50 blocks a second that is 0.1 of a core for each validator, and 50,000 more messages a second in all.
  On one machine that is about a third more CPU, which lengthens the gap between blocks. We expect that to take back the 66 ms.
- A leader would always be two blocks ahead of its votes to finalize. So every unplanned change of leader would send the old one back to its checkpoint, and with two misled followers the ledger would pause.
- With several open slots, a block that waits for one source's shares holds up all the blocks behind it. So one ledger's failing leader would stall deals that never use that ledger.

## Options

| option | delays of a deal | why not |
| --- | --- | --- |
| **Anticipated shares to the own ledger, several open slots, and less work in a hop** | 21 | chosen |
| Previews whose header has no signature in the block | 15 | The vote becomes the only check of a delivery, so replay, backups, the checks for a rollback and the other engine all change |
| Drafts: the leader sends its payload ahead with the signature left blank and the signers named. A BLS signature of given signers is unique, so each validator fills in the same bytes, and takes the result for the leader's proposal | 15 | The best form that we found: blocks, logs and the ledger do not change, and safety needs no new argument, since a leader may propose anything. It still has the three costs above, and one named signer that fails spoils a slot |
| Every validator executes on the proposal, and signs on the notarization | 21, less e in Europe | A leader that crashes would send all seven back to their checkpoints. Without London it gains nothing, since Virginia sees a proposal and its notarization 2.5 ms apart |
| A block names a source's height, and each validator fills in the batches | 15 | It needs no early execution. But a child could not name its parent's hash, so it needs another engine |

Drafts are worth building if users come to spread one ledger's quorum over three or more distant regions, and once a ledger can undo a block cheaply.
