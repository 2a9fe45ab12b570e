# Which state a recovery believes

A header's digest is a running hash of writes, so it cannot check a copy of the state. A snapshot therefore takes f + 1 vouchers, while `recover` took one
operator's word.

**The rule: a state that another source speaks against needs f + 1 operators.** Each source's checkpoint is carried forward by final blocks until it has the hash
of a newer one. Sources that agree thus cost one pass over the blocks between them.

| option | why not |
| --- | --- |
| always demand f + 1 | a ledger with one shipper could never be recovered, though nothing speaks against its backup |
| a simple majority of sources | two liars beat one honest shipper, and one liar has a shelf, a file and a folder |
| replay every source to the last block | the same answer, for one whole replay each |
| a Merkle tree over the state | it would settle every case, but costs hashing on every write, and helps no backup that exists |

**Counting.** A shipped checkpoint is signed, and a file is not. Adding the two counts would let two liars be four. So keys, files and folders are counted apart, and
the highest count holds. That can only count too few, which ends in a refusal.

**A wrong guess.** Comparing seemed enough. But after a kill the shipped logs end a block or two early, so a liar can claim a later checkpoint and withhold the blocks
before it. That looks just like an honest survivor beside a backup that stopped long ago. `recover` cannot tell them apart, so it asks: a state with fewer than f + 1
operators must have more than the older ones, or be named with `--state`.

## A state that nothing speaks against

The rule above still took a lone shipper's word. **Now a state needs f + 1 operators, unless it is the operator's own or is named with `--state`.** That also replaces
the comparison of how many operators give the older states. An operator's own word is sound, since its validator would start on that very state.

| option | why not |
| --- | --- |
| ship each checkpoint with f + 1 seats' signatures | three seats would hash the whole state for each shipment, a shipper would wait for them, and no backup that exists has any |
| always ask, with no exception for one's own | the nightly dry run, and every recovery by one operator, would need a flag that they would learn to give blindly |
| believe a file that bears the operator's name | anybody can write that name. So `validator backup` now signs its file, where earlier releases pass over it |

It costs the usual runbook one flag for six operators, and only if fewer than three of them have a backup or a folder.
