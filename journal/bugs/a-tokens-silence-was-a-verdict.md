# A token's silence was taken for a verdict

**Found by** having each function of a token revert in turn, and then run out of gas.

**Cause.** Three final rejections rested on a call that had merely failed.

| rejection | it was given when | it now needs |
| --- | --- | --- |
| `not_owner` | `ownerOf` reverted for any reason | another owner, ERC-6093's error for that id, or one of OpenZeppelin's two earlier sentences |
| `not_approved` | `isApprovedForAll` or `getApproved` failed | an answer from both |
| `barred` | the rehearsal failed in any way, even for lack of gas | that the token refuses the payee, and would pay the payer |

Anything else is busy. So a mistyped id of a token with an error of its own is refused until the client gives up, which costs time and is never wrong.
An ERC-20's `balanceOf` and `allowance` were right already.

**Tests:** `TestOutsideNoSilenceOfACoinIsAVerdict`, `TestOutsideNoSilenceOfADeedIsAVerdict`.
