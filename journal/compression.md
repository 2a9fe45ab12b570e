# Compressing payloads

## The problem

At 3,000 deals a second, the leaders of six small machines sent 45 MB a second, and each machine wrote 20 MB a second. A deal is 2.1 KB of
payload, which is encrypted and sent six times, and hashed and logged seven times. About 30% of a machine's busy time was in the kernel
and its tunnel. The logs shrank 2.4 to 3.8 times under zlib, since batches repeat names, keys and JSON.

## Where to do it

| place | saves | why not |
| --- | --- | --- |
| each link | packets | It compresses six times, and leaves the log and the hashes as they are |
| each batch, at its source | everything, and the hop between ledgers | Seven validators would have to compress alike, which no library promises across releases |
| the payload, in the block path | packets, logs and two hashes, on both engines | The ledger's `Decode`, every liar and the simulator would have to know of it, and an old log could hold a look-alike |
| **the block, in Simplex** | packets, logs and one hash | Kept. One flag under the block's hash says so, and nothing above the engine changes |

Only the leader compresses, so validators need agree only on how to expand, which Snappy's format fixes. What does not expand is delivered as it is, and
the ledger passes over it like any other garbage.

## What it gained

We timed the third place, [within one run](leaders-first.md#how-we-measured), and then built the fourth. A block went from 72 to 34 KB, and p50 from 787
to 672 ms. The validators' own CPU fell by only 2.5%, so most of the gain is in the kernel and the tunnel, and in a shorter wait for the proposal.
In later runs a machine wrote 9 to 11 MB a second, with other changes helping.

Several tests padded their blocks with zeros or one letter, and would have gone on passing with no large block in them. They now use noise.
