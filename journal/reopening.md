# Operators confirm every grant after a cut

## The problem

In format 6 a cut kept every permission unless it could infer that a lost block had taken it away. Peers kept deposits of revocations for that.
A revocation that had reached no peer came back in silence, so a stolen key could pay again. So could a lost fence, and a faulty peer could bar sound keys with nobody asked.
Each fix added an inference, and the list of such losses grew from one release to the next.

## The rule

After a cut, no call runs, no member reads and no held tree commits until one proposal has signed the digest of all that the ledger allows and holds.
No cut claims to be whole, so the rule has no exception. `internal/ledger/reopen.go` has it.

| option | verdict |
| --- | --- |
| more inferences from deposits | cannot see a block that reached no peer |
| a proposal that lists every grant, and turns off what it omits | a proposal holds 500 changes and 272 KiB, which is too few for a large ledger. A list also cannot stand in for fences and guesses |
| notes of each proposal beside every validator's key | they are lost, or restored, with the machines |
| **keep the deposits, and confirm a digest** | chosen. The proposal has a fixed size, and each approver fetches the list from the ledger. A new kind of grant joins by `grants()` |

These were weighed by reading, and only the last was built. It costs one more round of approvals after every cut, even on a lone ledger.

## What went wrong on the way

- Members must draft `propose cut` while the ledger is closed to them, so they are given an outline of its state. One loop still waited for the whole state, and ran until its timeout whenever two ledgers were cut together.
- An operator's own folder refused the cut that its own validator had entered, and asked for `accept`. It now follows that cut.
- A root's commits wait for the reopening, and the reopening waited for all of the root's records. A root has now answered once its standing and its deposit have come.

## A ledger that joins

It trusted every founder that its first proposal did not expel, so an expelled founder got in if no founder answered the drafter. It now deals with a founder only once a proposal of its own has named it.
