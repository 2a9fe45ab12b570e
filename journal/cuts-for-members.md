# What a member sees of a cut

## The problem

[A cut](cuts.md) may undo blocks for which members hold receipts and cursors, and the ledger then uses their heights again. Under format 4 a client noticed a restore only if it
held a marked cursor. Two rules had to hold in Go, TypeScript, the commands and the gateway: a loss is never silent, and no reader skips or repeats an entry.

## The rules

1. **A cut that is shown is an offer.** A `Trust` checks its majority and keeps it aside. An offer makes no block believed, but it refuses the lost ones and ends all work on that
   ledger. Only `Accept`, a checkpoint or `Merge` follows it.
2. **Every header counts its ledger's cuts**, and so do cursors and requests. A header counts only if its number is the one that the accepted lineage has for its epoch.
3. **Validators take nothing from a client that is behind on cuts.**
4. **A marked cursor is judged by its mark.** Its number only says at which cut it was lost, and so where to resume. A cursor with no mark is judged by its number alone.

## Wrong guesses

| first guess | what was wrong |
| --- | --- |
| The epoch tells a new block from a lost one | Only if whoever recovers the ledger knows of every handover. If one was lost and only a member saw it, the cut begins the same epoch with six of the same seven keys. A certificate without the seventh verified under either set, so that member would have followed the cut in silence, and lost receipts would have passed. Hence rule 2. The field is absent until a ledger has had a cut |
| The client will meet the cut in the proof of its first outcome | It does, but the call has run by then, perhaps on the strength of a payment that was lost, and a released SDK could never learn its outcome. Hence rule 3, which also lets Go refuse such a call where it would have said "not known" |
| Marks are enough for cursors | They show that a place is gone, but after two cuts not which one lost it. Resuming at the earlier repeats entries, and at the later skips some. And a height has no mark |
| Any well signed cut may stop a client | Keys that retired years ago could then stop every client through one lying validator. A cut that leaves the known line of handovers is an offer only if f + 1 of its signers still have seats. Its file can be accepted all the same |
| A commit that is saved stands, whatever ends the wait for it to be applied | The client sent it again to the new validators, and would have reported the lost block's outcome as applied |
| A TypeScript reader can wait for a search for handovers | Sockets do not keep a Node process alive, so a lone follower exited without a word when its place was lost. Tests missed it, since their devnet kept the process alive |

## Options

| option | why not |
| --- | --- |
| refuse every bare height above a cut for ever | statements by height would never work again. `@1` costs two characters |
| take a bare height as one of the present history | a reader that stores heights would skip whatever the new blocks hold below that height |
| let a follower wait until the cut is accepted | it would look like a quiet ledger |
| `accept` demands that every peer has accepted | operators must accept first, to reach ledgers that were cut together. It refuses only when a peer has accepted a rival |
| `verify` stays offline | a member who has not met the cut would be told that a lost payment stands. It now asks for handovers on a copy of its trust, so it demands no more anchors than before. With `--trust`, or with no answer, it says what it rests on |

## What remains

A `Trust` that makes no connection cannot know of a later cut. An offer is not saved, so each command finds it anew, and none can while all validators are down.
