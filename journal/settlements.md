# Settling the trees of a root that is gone

This is the design up to format 4. From format 5 [the ledger checks a settlement](checked-settlements.md), on signed statements.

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
fails because the liar can put the same question to an honest ledger. A faulty ledger that did take part could still lie, until format 4 demanded the root's proof.

That question also began with the serial's lowest byte, which spared a validator 255 hashes in 256. It spared a stranger as many, so 2^56 hashes
found the serial: about 40 days of one graphics card, by our estimate. No hint and no slower hash changes the ratio between the two searches, which is 2^64 to the
number of serials that the ledger knows. So the byte is gone, and the validator hashes them all, at most 262,144, with the ledger unlocked. A stranger now needs
the serial's full 2^64 before the settlement is enacted, and could then only hold it up, as a faulty participant can. To leave it nothing to test guesses against would take a
password-authenticated exchange for each known serial, and a longer serial would cost bytes in every deal. Neither was built.

A faulty participant could also call a ledger again under the serial of a tree that had ended there. The new presence made that ledger say "in
doubt" of a tree that it had applied, or took the root's late commit so that no clash was noticed. Such a call is now refused, which costs one
look into a small map for each new presence.

The first sketch only warned. A warning is no fix, so the command refuses, and `enact` asks again, because approvals take hours.

## Fences, guesses and proofs

Format 3 had no fence. The reason given was that a root whose commit reaches one ledger has committed its own part, so that the tree is split anyway. That is false of a
root that writes nothing, and two healthy participants on different sides are worse than a root against them all. A model designed what follows, and another reviewed it before it was built.
[The protocol](../docs/design/protocol.md#settlements) has the rules, and `internal/protocol/fate` the argument.

**The invariant.** Two healthy ledgers that have not expelled each other, and whose votes the root counted, never end a tree on different sides. A settlement that is no guess
also agrees with the root. Two-phase commit cannot end a tree safely while its root is away and nobody knows the decision, so by default that tree stays in doubt.

| option | why not |
| --- | --- |
| fence every holder, and then let all abort at once | a commit that turns up between the two rounds could not be used, and a faulty holder could show a proof to one ledger and hide it from another |
| each fence names a deputy, whom it then follows | two ledgers can name each other. Ordering them by name needs no choice |
| the fenced ledgers all follow the first in one round | a faulty first ledger could tell them different things |
| a fenced ledger consumes the commit and puts it aside | the root takes the acknowledgement for the end of the tree, and has the first ledger forget that it committed |
| ledgers check each other's certificates | participants need not have registered each other. The facts are permanent, so the command can check them |
| participants keep the root's certified batch as the proof | it holds other members' deals, and gives only its receiver's count of votes |
| the serial is the hash of a secret that the commit reveals | it does not say how many votes were counted |

**What the review changed.** "This ledger is not fenced" is the one fact that is not permanent, so a settlement now states it, and the ledger refuses a mismatch. A root cannot be let back
while a tree of its is fenced. `health` and `holds` tell of a fence. Tests show that a ledger with an unfinished segment, or with a call on its way, never votes after it has said that it has no part.

**Where an outcome has the proof.** It first had a field of its own. The released SDKs refuse any statement with a field that they do not know, so their programs waited for ever for
every commit. The trace is no better, since TypeScript reads that as strictly. The proof therefore takes the place of the nonce, which a commit never has.

**Format 3.** Its blocks replay as they were. A settlement that was approved for it has neither a proof nor consent, and format 4 refuses it unless the tree never voted. A tree that began in it
has no proof, so its commit is a guess that takes all its votes, and its other ledgers are found only through the folder and the holders' peers.

**Costs.** A vote grows by 9 bytes. A commit and its outcome grow by 9 bytes and the name for each participant, and the root hashes once for each. This was not timed. Participants learn each other's names.
A guess with several holders takes one round of approvals more than there are holders, and every ledger must first have expelled the root.

**What is left.**

- A guess can differ from a root that saved a commit and told no healthy ledger. No protocol closes that, and it is reported as a split.
- The secrets are known to the validators of the root and of the voter, as the votes' shares are. One liar among them can help a faulty ledger to a proof for that voter.
- A holder that loses five disks or more can forget a guess that [no other ledger has yet acted on](bugs/restore-forgets-guess.md).
- A faulty caller can describe a tree to a ledger without a latecomer's name. The latecomer is still asked if the folder, or any holder, knows it.
- A faulty root that sends one ledger a commit with a false proof holds up the others until they expel that ledger, since they cannot tell which of the two lies.
- A tree that began while both its root's and a holder's clocks were far ahead cannot be guessed at until that time, unless the other ledgers are expelled.

## Old trees

Format 2 kept no such record. The consortium stops to upgrade and the formats cannot talk, so a tree that reached this ledger in format 3
cannot have been committed anywhere in format 2. One bit on the tree's state therefore says whether the others' silence means anything.
