# Settling the trees of a root that is gone

## The problem

The steps for expelling a ledger told the operator to look for a tree's id with `events` and `holds`, and to abort if nothing showed. A
participant that had applied the tree showed nothing unless its contract had emitted an event. A script with two silent contracts followed
the manual and split a tree between two healthy ledgers. When the root came back, its commit was acknowledged like any other, so `status`
said "applied on every ledger".

The tests missed it because the one on real processes had a single participant and asked the root for the right answer, and the
simulator settles only the trees of a faulty root, which may be split anyway.

## How a participant remembers

This is the cooperative termination protocol of two-phase commit, with an operator as its coordinator. Its cost is that a participant must
remember commits, which presumed abort had let it forget at once. These options were weighed by counting their work; only the last was built.

| option | for each deal and participant | what is wrong with it |
| --- | --- | --- |
| a key for each commit, for good | a store write | keys written are what a deal costs, and nothing is ever freed |
| pages of serials, kept for a day | 8 bytes on disk | 2 GB a day at 3,000 deals a second, and after that day the answer is "cannot tell" |
| a low-water mark from the root | 8 bytes in memory | one stranded tree stops the mark, so the other participants keep every later commit: 86 MB an hour, in every checkpoint |
| **the root names each finished tree** | 8 bytes in a batch, one map insertion and one deletion | a faulty root may never do so |

The last keeps only what is in flight plus what is stranded, answers exactly however long the outage lasts, and needs no clock, store write
or batch of its own. A faulty root that finishes a tree falsely gains nothing, since it could split its own tree directly.

At most 262,144 commits are kept for each root. The first version refused that root's calls past the cap, on the thought that only a faulty root
could get there. That was wrong. A faulty *participant* can acknowledge just often enough not to be suspected, and lag by 8,192 batches, which
at 3,000 deals a second is about 490,000 trees. It could then have stopped all trade between two healthy ledgers. So a full ledger goes on, and
notes only the start time of the newest tree that it could not keep. For trees that old, its silence then proves nothing.

## Who is believed

The answer is not certified. A query would be, but only members can sign one, and an operator's key is known only to its own ledger.
Three validators prove "committed". "Not committed" takes five: with three, two liars and one honest validator that lags could hide a
commit. The question needs no key, because a serial is 64 random bits that only the tree's ledgers know. The price is that a ledger
in a tree can learn which other ledgers are in it, while the tree is unfinished.

At first the question held the serial itself, and went to every registered ledger. A faulty one that had no part in the tree could then
answer "committed", and the command would allow nothing else, although the healthy ledgers had aborted. Now the question holds half of a
hash of the serial and of the ledger that is asked, and the answer must hold the other half. Asking with part of the serial, or among decoys,
fails because the liar can put the same question to an honest ledger. A faulty ledger that did take part can still lie. To stop that, every
participant would have to keep the root's certified batch for each unfinished commit, and show other members' deals to an operator.

That question also began with the serial's lowest byte, which spared a validator 255 hashes in 256. It spared a stranger as many, so 2^56 hashes
found the serial: about 40 days of one graphics card, by our estimate. No hint and no slower hash changes the ratio between the two searches, which is 2^64 to the
number of serials that the ledger knows. So the byte is gone, and the validator hashes them all, at most 262,144, with the ledger unlocked. A stranger now needs
the serial's full 2^64 before the settlement is enacted, and would then be believed as a faulty participant is. To leave it nothing to test guesses against would take a
password-authenticated exchange for each known serial, and a longer serial would cost bytes in every deal. Neither was built.

A faulty participant could also call a ledger again under the serial of a tree that had ended there. The new presence made that ledger say "in
doubt" of a tree that it had applied, or took the root's late commit so that no clash was noticed. Such a call is now refused, which costs one
look into a small map for each new presence.

The first sketch only warned. A warning is no fix, so the command refuses, and `enact` asks again, because approvals take hours.

## A fence that was not built

Between the last question and the settlement, the root's commit can still reach another ledger that was in doubt. A first round of
proposals, which makes each ledger deaf to the root, would close that gap. But in that case the root has committed its own part, so the
tree is split whichever side the other ledger lands on. The fence would double the operators' work, and only move the line. No protocol
closes this case, which is why two-phase commit blocks. So it is reported instead: the participant warns, and tells the root, which never
calls the commit applied. Only the root's first decision is compared, since it answers any later question with a presumed abort.

## Old trees

Format 2 kept no such record. The consortium stops to upgrade and the formats cannot talk, so a tree that reached this ledger in format 3
cannot have been committed anywhere in format 2. One bit on the tree's state therefore says whether the others' silence means anything.
