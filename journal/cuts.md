# The cut: one way back from lost blocks and from a lost quorum

This is the design of format 5. [Denials](denials.md) and [digests](bugs/rival-cut-opens-unaccepted.md) amend it in format 6.

## The problem

Format 4 restored a backup and asked peers whether they had seen anything later. If one had, the ledger stopped for good. If none had, it forgot receipted payments in
silence. Three lost keys ended a ledger whose data was whole. Both cases lack the same thing: a certified statement of where the old history ends, and of who goes on.

## The rule

**A cut is a handover that operators sign, and that nobody follows without being told to.** It is a block with no leaves, one above the last block that is kept. Its header ends
the newest epoch that anyone knows, names the next set (which may be the same validators), and commits to the kept headers, as every handover does. A majority of the ending
epoch's node keys sign it. It says one of two things: *whole* (each signer has signed nothing later) or *blocks may be missing*.

1. **The new set starts closed.** It makes blocks and enacts proposals, but takes no call or query, decides no tree, and answers no question about one.
2. **Each peer accepts by one proposal**, in one block. That fences the old set, since a stream takes only the current set's certificates. It notes the last block that the peer had
   from the old set, and refuses any other successor to that epoch. A closed ledger can enact this too, so six cuts at once wait for nothing but operators.
3. **The two restart both streams, and level their records** (below). The first message certifies the peer's last block.
4. **The ledger opens** when it is level with every peer that it has not expelled. If the cut said *whole* and a peer has a block that the cut lacks, it stays closed, and `health`
   names the peer and the block. The one way out is another cut, which admits a loss, from the highest block that can be found.
5. **Each member accepts by one command.** Until then its client refuses the new epoch, with an error that says to repeat any change of key or withdrawal.

Heights go on from the cut, and the epoch tells a new block from a lost one. Handovers in lost blocks stay in the chain, so no epoch is used twice. The cut is hashed into the
seed from which serials come. A batch's number has both ledgers' counts of cuts in its high bits, so both ends know where to restart without asking, and no number is used twice.

Survivors of a lost quorum may hold final blocks whose certificates only the lost had. A *whole* cut lists those headers' digests, and stands in for their certificates.
A cut that admits a loss keeps certified blocks only, so what it keeps is a prefix of what any peer saw.

## Levelling

A restart throws away every batch in flight. Calls, results and votes need not survive: each end fails the undecided trees that need the other. Aborts need not: a holder asks
again. Only commits must. So in format 5 both ends of a stream keep a **record** of each batch that had commits (serial, votes counted, signers, id), under the batch's
number. The two lists are prefixes of one list. After a restart each end says where its lists end, and **whoever has more sends the rest**. A record is acted on once, as it arrives.

| the record reaches | which has | so it |
| --- | --- | --- |
| a participant | the tree, with the counted votes | commits it: made good |
| a participant | less | certifies `split`, and tells the root, which certifies it too and never says "applied" |
| the root | lost the commit | certifies `split`, and keeps the id as committed, so that it never runs again. Holders still in doubt are sent the proof when they ask, and commit |

On opening, the root aborts its other undecided trees. Nobody presumes an abort before it has sent all its records, and a closed root presumes none.
Records are kept for the id retention (an hour), counted back from the newest record of that stream, so an outage expires none. If a cut goes back further, the peer says
so, and `health` says that deals with that peer before that time cannot be listed ([what follows](bugs/cut-past-the-records.md)). Commits that a peer settled by proposal are sent like records.

A peer also sends the members' keys that it has retired. After a cut that admits a loss, the ledger bars those keys until a proposal names that member again.

## Why it is safe

- **One successor.** A ledger opens only once every unexpelled peer has accepted that very cut, and each accepts one. So an old quorum that was only cut off, or a rival cut,
  reaches no peer. An honest old validator leaves its epoch when it is shown the cut.
- **Nothing certified to a peer is lost in silence.** The peer's last block is fixed in the block that fences. A *whole* cut does not open below it, and otherwise every commit in
  between is in the peer's records.
- **Healthy ledgers stay together.** If one applied a lost root's commit, the root hears of it before it answers anyone's question, and the others commit on the root's proof.
- **Cuts during levelling.** A record is copied and acted on in one block, so any prefix of a ledger's history is consistent, and levelling begins again from there.
- **Receipts.** A header of an ended epoch needs its anchor to the cut. One above the cut, or of a lost epoch, is named as beyond the cut.

## What liars can still do

- f lying survivors and the lost seats, if those were only cut off, can certify blocks to a member who has not accepted the cut, and to a peer until it fences. The first gets receipts
  that `verify` later names as beyond the cut. The second keeps a *whole* cut closed.
- A block whose only surviving signers lie is lost although the cut says *whole*, if no peer saw it. Its receipts are named as beyond the cut.
- A wholly faulty peer can keep the ledger closed until it is expelled. While levelling it can have made-up deals named as split, which uses up their ids, and have keys barred.
  Each such statement names that peer. It cannot make another ledger commit, since it lacks the proof.
- With fewer than a majority of the keys, there is no cut.

## What a second reading changed

| finding | change |
| --- | --- |
| A tree that ran again after the cut could answer differently, and its vote would still tally, if the lost vote had never reached the root | every tree stops for good in the first block |
| "One successor" could trap honest operators, if one peer accepts a cut and another then shows a lost handover | a cut lists those that it follows or supersedes |
| A signer could go on in the old epoch | it notes the cut beside its key first |
| A faulty peer's junk could hide a true proof | the root keeps each peer's, and a holder tries them all |
| Heights are used again, so cursors could skip entries | they name the cut, and a validator sets aside history from beyond it |
| Five signatures of a cut could pass for a handover with older programs | cuts are signed in a domain of their own |
| With no peer that knows, a replaced key is live again | the cut can list keys to bar |

## What it costs

Records are on the path of every deal. In `BenchmarkExecuteDeal` they take 1.6% of decoding and executing, by its profile, and 250 bytes of allocation for each deal over all
ledgers. Five alternating runs with and without them differed by less than the machine's noise: 67 to 94 µs against 61 to 91. That benchmark has no disk. There is one write to
the store for each batch that has commits. Keeping each commit's proof in its record would have nearly doubled them. Proofs are needed only while a participant may be in doubt, and both ends
have them elsewhere for just that long, so they are added when a record is sent.

## What the tests found

`internal/testing/sim/cuts` is a simulator of its own, because the checks of `sim` follow one history block by block. Each ledger's part of a deal stores a word that differs on every run, so a mix of
two runs shows. The protocol passed its first 2,400 seeds apart from two faults of the checker:

- A participant had named a deal as split, and the root then lost that commit in a cut of its own. The call ran again, and was whole. The naming was true of a tree that no longer exists anywhere.
- The model's operators did not cut again if they had once expelled a peer.

With ledgers of four to ten seats and small budgets for blocks, 2,400 fresh seeds passed. They had 10,219 cuts, and 4,524 deals that were named as split.

Planted bugs showed where it is weak. Committing half a method, opening early and forgetting the peer's ends were each caught within 60 seeds. Letting a tree run on after the cut was caught
only once some segments waited for a lock or for a block with room. Presuming an abort too early, and not passing on
a lost root's proof, were not, so each has a transcript in `internal/ledger/cut_test.go`.

A wrong guess: the ledger was to believe a peer's word of lost commits only in the first levelling after its own cut. But the peer may later be cut again from a *higher* block that has turned up,
and then has more to tell. So any ledger that has had a cut listens.

A validator that had missed a cut once kept its lost blocks, in one run of a test. It set them aside only when a running replica saw the cut, and the other way to a snapshot, by being too far
behind, did not look. The check now goes by the last block of the history itself, and also comes before any snapshot is taken into use.

On real processes, `propose cut @all` failed because it asked the recovered ledger too, which was still starting. It now leaves that one out.

## Options

| option | why not |
| --- | --- |
| fence first, then start the new set, as two rounds | a ledger that is itself down cannot fence, so six at once wait for ever. A closed start gives the same order with one proposal |
| follow a cut automatically when a quorum signed it | two routes, and members would not learn that they must repeat a change of key |
| go on with the old streams, and replay what is unacknowledged | acknowledged batches are gone, and replayed calls would cast votes that a root has counted already |
| name lost deals from peers' archives | a participant's write may leave no leaf, and nothing that an operator's tool finds is certified |
| let heights jump past the lost ones | nobody knows the highest, and engines and archives need no gaps |
| a proposal that admits a loss after a *whole* cut | a second mechanism for a case that takes liars |
