# Trying to take or strand a port's funds

This was a second reading of `port/evm/solidity`, by a model that had not written it, with attempts on a local anvil. The tests' ledger certifies any page, so each attempt
also covers a contract or a proposal that gives a wrong order. They are in `port/evm/funds_test.go`. It is no substitute for an audit.

| attempt | result |
| --- | --- |
| call `step`, `rehearse`, `overrule` or a setter from outside | reverts |
| give a page another's certificate or signature, or append a second header to a signed one | reverts |
| end an event with a page, and pass its beginning off as salt | reverts, since the salt's length is hashed |
| withdraw what a payment or an unconfirmed deposit has in escrow | busy, or rejected |
| confirm a link with a payment's terms, end a rejected try, pay oneself, or instruct under a hold's id | nothing moves |
| enact the authority's change with too little gas, so that it is used up and half done | all of it reverts |
| an ERC-721 that reverts for a while, or runs out of gas in `ownerOf` | **its owner's deal was rejected for good as `not_owner`** |
| an ERC-721 that, after the hold, moves nothing and does not answer `ownerOf` | **the hold was confirmed, and the token stayed in the port for ever** |
| `pay` from a vault that a cut has left short | **it committed, so a seller could be paid in units that nothing backed** |
| withdraw a retired token, of which the issuer has burnt a part | **it committed for more than the port had, so it was never booked, and its member had no balance left with which to take the rest** |

## The fixes

- An ERC-721 reverts for an id that does not exist, so silence was read as "nobody's". It now counts as that only if the call had gas left, and `balanceOf` answers. Otherwise the try is busy.
  That [was not enough](bugs/a-tokens-silence-was-a-verdict.md).
- A delivery checked that the owner was not the port, which silence satisfies. It now checks that the owner is the receiver.
- A withdrawal went by the vault's counters, and its rehearsal was skipped for a recent payee. Its try now also wants the token's own balance to cover all open withdrawals.
- `pay` calls `ctx.RequireReconciled()`. Refusing every call of a stopped port's contract would have cost each ordinary call a lookup, and kept a member from dropping a caller.
  The price is that a difference in one token stops payments in all, until it is repaired or that token is [retired](bugs/the-vault-pays-in-a-token-that-is-short.md).

## A third reading

| attempt | result |
| --- | --- |
| withdraw all of a vault from which the issuer has burnt one unit, while a payment is open | **it took that payment's escrow, so the payment's deal could commit and never be booked.** A withdrawal now needs the port's balance to cover every open hold |
| have each function of a token revert, or run out of gas | **[three final rejections without evidence](bugs/a-tokens-silence-was-a-verdict.md)** |
| silence one token, and burn another | **[no audit stopped the port](bugs/the-vault-pays-in-a-token-that-is-short.md)** |
| end a hold under another id of its storage slot, or with claims added to its terms | nothing moves |
| list a token again under another name, or list the port itself | rejected |
| list a proxy of a token, deposit worthless units of it, and withdraw the real one | rejected as `insufficient` |
| have a token enact the authority's due change in the middle of an order | that call reverts |
| unlink the address and take back its approval, with a hold and a deposit in the port | both still come back |

## What remains

- By reading only: a carrier may run two instructions that are listed together in either order, and an announced change that fails stays due until it is called off.
- `BLS.sol` and `Protobuf.sol` were read, and not fuzzed.
- A token that begins to charge the sender more than the amount can never leave the port, even by its authority, since the fee would come from others' funds. Its issuer could freeze it anyway.
