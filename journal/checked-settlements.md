# The ledger checks a settlement

## The problem

In format 4 the order of [fences and guesses](settlements.md) was checked only by `propose` and `enact`, on validators' unsigned word. A proposal that was written and
submitted with the Go SDK split two healthy ledgers. The "root's proof" is a hash of a secret that the voter's own validators hold, so one of them could make it up. And a commit
that was settled on the root's answer left nothing behind, so a restored root ran the call again.

## The rule

**A ledger ends a tree that it has voted for only on statements that it has checked itself: a commit on one which says that the root committed, and a guess on one from every
ledger that may hold for the tree, which says that it cannot commit first.**

- **Commit.** It needs the root's receipt, or a statement of the root or of an unexpelled ledger that has the root's commit, or the root's own batch behind a fence here. The proof in
  *that* evidence must have this ledger's tag, which says how many votes count. A fenced ledger also needs a statement from each ledger before it by name that the proof counts,
  which says that it has committed, or is closed with no vote in doubt.
- **Guess.** It needs the approvers' consent and a lapsed lease, as before, and a statement from every ledger that may have taken part and is not expelled here. Each says that it is
  closed with no vote in doubt, or has settled an abort, or comes later by name and is fenced. No statement may show the root's commit, unless a counted ledger has aborted already.
- **Who may have taken part:** this ledger's peers, and the latecomers that the tree names, here or in any statement. Each must be registered here, or expelled. A name can now be
  expelled without having been registered, and `--without` writes that proposal first.
- A fence needs no statement, since it only holds a commit up. An abort of a tree that never voted needs none either.

One pure function has these rules. The ledger calls it in format 5, and the command line calls the same one to choose the next step.

## A statement

A statement is today's answer to `Fate`, signed by a **quorum of that ledger's node keys**. The checking ledger makes the question (root, clue, lease end) itself, and each signature covers that, the consortium, the
ledger and the height of the final state that its signer read. With it come a certificate of that ledger at or above all those heights, whose epoch says whose keys count, and the handovers that lead there.
The epoch must be the one that the checking ledger knows, or a later one. The checking ledger follows those handovers and **keeps the certificate**, so it is itself the witness
that stops a restore from before the statement. The statements are inside the approved proposal, so nobody can strip them, and `review` shows them.

A receipt may be of an epoch that has ended, since a root that is gone can give no anchor. It counts if the ledger has the handover that ended that epoch, and that came after the tree began.

A settled commit keeps its submitter and id for good. A call of another tree of that root with them is refused as `conflict`, with a cause of its own, even if the root has forgotten everything.

## Why it is safe

Take two healthy ledgers X and Z, with X first by name, that have both voted and have not expelled each other. A quorum has an honest signer, so each statement was true of a final state.

- X guesses only once Z has said that it is fenced or has aborted. A fenced Z ignores the root's commit, and settles a commit only once X has said that it has committed. So Z never commits.
- Z guesses only once X has said that it has aborted, or holds no vote and never will. So X never commits.
- Every fact that a statement is used for is permanent: fenced, committed, aborted, closed. So a statement may be of any age, and a forger gains nothing by choosing among old ones.
  The one fact that can change, "I am not fenced", is the checking ledger's own.
- A commit rests on a quorum of some ledger, so f liars in every ledger cannot make one, although they can compute the tag.

## Older formats

| the ledger that settles | the other ledger | what the ledger checks | who checks the rest |
| --- | --- | --- | --- |
| format 5 | runs this release, in format 4 or 5 | everything | |
| format 5 | runs 397c831, which cannot sign | the rule, on that ledger's *unsigned* answer. It takes one only from an unexpelled peer whose own certified batches show format 4 | each `approve`, and `enact`, ask that ledger's validators again |
| format 4 | any | the tag, the consent and the lease, as it always has | `propose`, each `approve` and `enact` run the same function on the validators' word. A receipt is verified whole, and each approver is given it |

When a tree began does not matter, since a statement needs nothing that format 4 did not keep. A tree from before format 4 has no tag, so its commit still takes consent, besides a statement.
Where a ledger says that it kept no record (before format 3, or past 262,144 unfinished commits), the settlement must say `checked`, and the ledger takes that flag only then.

## What liars can still do

- A quorum of a ledger's operators can expel a healthy ledger, and then differ from it. That is their right, and `review` shows it.
- A guess can differ from a root that committed and told nobody. A hand-written one can also leave out the root's statement, since nobody can demand one from a root that is gone.
- A *wholly* faulty ledger that is not yet expelled can hold a settlement up. With one liar in the root or in the settling ledger, who computes the tag, it can have a rejected tree committed on a ledger in format 5. From format 6 that takes [a guess](vouchers.md).
  As a caller it can also describe a tree without a latecomer's name, and that latecomer is then asked only if the settling ledger has registered it or another holder names it.
- While a peer is in format 4, a quorum of approvers who bypass `approve` can make up its answer.

## The review

A second model read the design before it was built.

- The first draft *rejected* a rerun of a settled commit as `id_reused`. A rejection promises that the id changed nothing, and invites a new id, which pays twice. It is now a refusal that says so.
- The checker must bind the question, or a forger asks about an early lease or another serial. Both are planted bugs now.
- An unsigned answer counts only from a peer that is positively known to be in format 4. One that has never been heard from must sign.
- `approve` and `enact` still look for the root's commit before a guess, since the ledger cannot demand the root's statement. Their failure to reach anyone does not stop a guess whose evidence is signed.
- Signatures name a seat and not a key, so that a statement of 31 seats under Ed25519 is about 4 KB by our count, and 47 of them fit a proposal. Only the handovers that the ledger lacks are carried.
- It asked that a commit on a participant's word also need a statement from each ledger that the proof counts. That was not taken. Whoever can compute the tag also chooses the names, so a faulty
  ledger would name only itself and its victim, and the rule would only let a silent third ledger hold up a true commit.

## What building it showed

- The witnesses of format 4 could not go. A ledger in format 4 still relies on them, and so does one that the stating ledger has not registered.
- A ledger kept its peers' handovers as pointers into a block's payload. Nothing had read them inside a test before, so the testbed's wiping of payloads had not shown it.
- Of 13 planted bugs, the simulator's forgers at first caught 11. An answer about another serial or an earlier lease was believed, but split no tree in 3,000 seeds, since careful operators
  nearly always ended it first. The simulator now fails on any false statement that a ledger believes, harmful or not.
- The main simulator settles a faulty root's trees on invented statements. Such a root can send one ledger a commit with a false proof, and the honest way out is then to expel that ledger.

## Options

| option | why not |
| --- | --- |
| an ordered query, answered by a leaf | the asker has no key on the other ledger, so strangers could fill blocks, each question with up to 262,144 hashes. A ledger in format 4 could not answer at all |
| ledgers ask each other through their streams | holders must have registered each other and be in touch, and approvers would sign before the evidence exists |
| f + 1 signatures | enough for permanent facts, but one retired key and f liars would then pass for the ledger |
| statements outside the proposal, fetched by `enact` | they would never be of a past epoch, but anyone could strip them, and approvers would not see them |
| participants keep the root's certified batch | it would close the faulty ledger's false commit, but it holds other members' deals, and costs a certificate for each unfinished commit. Format 6 has [vouchers](vouchers.md) instead |
