# Approvers

## The problem

A model that operated b4049aa6 as a bank would found that the online node key also approved proposals. Whoever could read one folder cast
that bank's vote, and four folders signed a cut. After a deployment and a removal, nothing that an auditor could read named either.

## Where the key lives

| option | verdict |
| --- | --- |
| in the ledger's own state | Earlier clients keep working. But peers and members could not check a cut by it, and a cut that went back past an enrolment would give the node keys their say again. Not built |
| inside a field that earlier releases take, such as the name | Hides a key in something that means another thing. Not built |
| **in the set of validators, so that a change ends the epoch** | Chosen. Everyone follows handovers already, and a cut carries the longest chain of them that anyone can show |

The cost is that earlier programs refuse the handover, as they do any unknown field. So approvers are never implied: `validator init` alone
makes none, and a plan or a program that follows the released manual works as before. The manual's own founding now makes them, `genesis
assemble` and `health` name seats that lack one, and a ledger never goes back: no seat gives its approver up, and no newcomer comes without.

## What else had to change

- A validator keeps its node key when it gets an approver, so four stolen node keys could sign a cut of the epoch before. Peers refuse a cut
  that is behind them already. Clients counted a cut's signers by node key, and `accept` took any earlier epoch. Both now go by the key that
  approves.
- The rest of the block that changes approvers judges no proposal, since its quorum may include the replaced key.
- A change is refused while a rotation waits. Its newcomer could otherwise share a key with the new approver, and nobody would follow that
  handover.
- Whoever drafts an enrolment could name keys of its own, so `approve`, `recover` and `validator check` compare the operator's seat with
  its own file. We forgot `recover` at first, and a model that had not written this found it.
- An offline machine cannot check a settlement, an inventory or a cut. It signs only the fingerprint that the online check has printed. That
  is the whole hash, since a drafter could find two cuts with one 64-bit name.

## The record

We meant to emit an event. But events are deleted by retention, can be found only by reading every deal, and each belongs to a call, on which
mirrors and released programs rely. The record is kept in the state instead, and is read as a certified listing. Only a proposal writes it, so
no deal does more work.

## What is left

One approver is one key. A bank that wants m of n staff must get that from its token. If a cut keeps the block that changed approvers but
nobody has its certificate, the record lists a change that the cut has undone. The inventory shows the keys that are in force.
