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
