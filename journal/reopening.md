# Operators confirm every grant after a cut

## The problem

A cut goes back to an earlier state, and so gives back whatever the lost blocks had taken away. Format 6 had peers keep each revocation and return it. Every kind of grant needed an inference of its own,
and [four cases could not be inferred at all](limits-of-a-cut.md): a revocation that reached no peer, a rotation that was still to come, a fence that only an absent peer knew of, and a faulty peer's word. Each had an expected failure.
A stolen key could also read the whole history while the ledger was closed.

## The rule

Once every unexpelled peer has answered, the ledger lists all that it allows and every tree that it could commit. Until one proposal has signed the digest of that inventory, no call runs, only seats read, and no held tree commits.
The list is `grants()`, which deposits already use, with the seats, keys and peers. So a new kind of grant joins it with no further code.

## Options

| question | chosen | not chosen, and why |
| --- | --- | --- |
| What does the proposal hold? | A digest of 32 bytes. Each approver fetches the list from the ledger, as f + 1 validators report it, and checks the digest | The list itself. A proposal holds 500 changes and 272 KiB, and a member's line takes about 90 bytes. The price is that `approve` needs a connection for this one kind |
| Do deposits stay? | Yes. They take away what peers know of, and the operators judge the rest | Dropping them. Operators would have to remember every revocation unaided, and a list cannot bring back a fence |
| Do validators note each proposal beside their keys? | No | Such notes are lost, or restored, with the machines |
| What counts as an answer? | A peer's first message, and also the rest of its records unless those may be waiting for a reopening | Always all its records. Three ledgers that are cut together, and each hold a tree of the next, would wait for each other for ever. This was reasoned, and not run |
| When are peers' expulsions adopted? | Before the inventory, so that operators see them and can undo them | As the ledger opens, as in format 6. Operators would confirm a peer that is then expelled |
| What does a member see meanwhile? | An outline with no members, contracts or holds | Nothing. A seat's key is known only to its own ledger, so nobody could draft `propose cut` for ledgers that are cut together |
| What about observers? | Seats keep their links, and pass over all that they ask | Dropping the links. An observer learns of the cut over them, and would go on serving the lost history |
| A held tree, and a peer that was expelled unheard? | The proposal must be a guess, unless the tree's root is expelled too | [Waiting for that peer](paths/wait-for-expelled-deposits.patch), which keeps the ledger closed for good if it is gone |

## Founders

The same turn applies to a ledger that joins. It used to trust every founder that its first proposal did not expel, and needed the other founders' word until then. From format 7 it deals with a founder only once a proposal has named it.
A first proposal about anything else trusts nobody, so it need not wait for anyone's answer. A switch to format 7 that is a first proposal trusts only the founders that the others had vouched for.

## What failed, and wrong guesses

- We had a ledger count no peer below format 7 as having answered, since an earlier release can accept a cut without switching. Nine tests of mixed formats then stayed closed, and so would a real ledger with one such peer. We took it out. A root passes no claim on to such a holder.
- We expected the lost fence to need a guess in the old test. It did not: a third ledger had expelled the root, and adopting that before the inventory keeps the tree in doubt. The guess is asked for only once operators let the root back.
- `propose cut` waits for ledgers that are starting, and took the refusal of a member for that. With two cuts it waited until its timeout.
- Approvers had never needed to accept their own ledger's cut. A folder with no member's key now follows the cut that its own validator has entered.

## A count of cuts that cannot be checked

A ledger that lacks its serial key cannot check a deposit, and takes the safe side. A faulty peer could so claim that the ledger had accepted any number of a root's cuts, and no receipt of that root counted in a settlement again. Nothing was lost or answered wrongly.
The count is now shown with what peers have taken away, and on such a ledger a proposal that lets the root back clears it. `TestAFaultyPeersCountOfCutsIsShownAndCanBeOverruled`.

## Cost, and what is left

Every cut takes one more round of approvals, even on a lone ledger. A ledger that has had no cut pays a test of one flag for each batch, read and message, which we did not time.

Operators can confirm a grant that they should not, and nothing can tell. Letting an expelled root back after the reopening lets its trees commit with no guess, even if a peer is still unheard.
`events` and `statement` treat a closed ledger as an outage, so they say why only when their patience ends.
