# What no cut can bring back

Each argument gives two histories that leave every surviving ledger with the same state and messages, and in which the right actions differ. Any rule acts alike in both, so it is wrong in one.

## An id that no ledger remembers

In one history `INV-7` committed in lost blocks, and its only participant dropped the record in format 4 or 5, or is gone. In the other, `INV-7` is new. To be safe in the first, the root must refuse every unknown id that has no date,
or whose date is not in the period, for ever. It could then run no call at all. So it refuses undated ids until its operators say that members have looked. From format 6, [participants keep such ids](bugs/reconciled-id-runs-again.md).

A UUIDv7 of the period never runs again, but gets no `split` event. Naming it would take a record of every deal for ever, on each participant. At 3,000 deals a second, three participants and 100 bytes, that is 78 GB a day.
`propose limits --id-retention` chooses how far back deals are named.

From format 7, [no signature from before the cut starts](signed-cuts.md), so such an id runs again only if the operators reconcile the period and its signer then signs it afresh. `TestNoIDThatAPeerDroppedInFormatFiveRunsAgain`.

## A lost ledger's own part of a deal

Two calls with one id debit the root by 100 and by 200, and make the same call to a peer. The peer has the same state after both, and the root has lost the call. So a peer proves the decision, but never the root's writes.
Even the signed call would not do: it may have spent a deposit from a lost block that no peer saw. The same goes for a participant that has lost its vote.

What peers can prove is kept. The root keeps the id as committed, every holder that has its votes applies the deal, and the rest are named. `TestARootAppliesALostDecisionThatAPeerProves`.

## A rejection, a withdrawal or a revocation that reached nobody

A ledger certifies one, and loses that block before any batch leaves. In the other history it never happened, and the call must run or the key must sign. Only the member or the operators know, so they must say it again.
That holds only while the call must run unasked. From format 7, [it must be signed again](signed-cuts.md), and its signers say first which ids they will not sign.
Revocations that did reach a peer [come back by themselves](bugs/cut-gives-back-what-was-taken.md). Sending peers every rejection too would narrow the gap without closing it, and would tell them of calls that are not theirs.
From format 7 no grant counts again until the operators have [confirmed it](reopening.md). `TestACutUndoesNoWithdrawal` and `TestACutUndoesNoRemovalThatReachedNoPeer`.

## A faulty peer's word for a key

A member replaced a stolen key on two ledgers, and one lost that block at once. In the other history nothing was replaced, and a faulty peer sends the same list of retired keys. No certificate of the cut ledger survives in either.
Barring the key costs the member a proposal, and not barring it lets a thief pay, so it is barred. From format 7 the operators are shown that, and whose word it was, and can undo it [before the ledger opens](reopening.md). `TestAFaultyPeerBarsNoKeyAndExpelsNoLedger`.

We [tried](paths/keys-barred-on-proof.patch) barring only the keys in a deposit with the cut ledger's own tag, which stands for its certificate. That test then passed, but a replaced key signed a call again in `TestACutBarsTheKeysThatPeersHaveRetired`.
The member's signature would not do either, and was not built. Operators replace a key without it, as they must for a member who no longer has the key, and a faulty peer can sign with a new key of its own.

## A founder that was expelled before a ledger joined

This one needs no cut. A new ledger that has heard from one founder alone cannot tell one that the others have expelled from a sound one that is its only partner. So it [refuses both](bugs/new-ledger-trusts-expelled-founder.md) until its own proposal [names the founder](reopening.md#founders).
