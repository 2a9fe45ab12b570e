# The parts of the block path

`blockpath.Machine` had 190 methods, and any of them could change any field.

| option | |
| --- | --- |
| A package for each part, joined by events | The judge reads nearly every other part, and the order of steps within one input matters. It would have changed behaviour |
| Parts that the machine embeds | Every method would still be the machine's |
| **Types in one package, around a shared core** | Kept |

Each part has its own fields, and lists the other parts that it uses. The core has the time, the ledger's view, the leader and the output. The pace only does sums.
A script moved the methods, and most writes to another part's fields became methods of that part. The largest type then had 42 methods, and the machine 36.

The simulator's planted bugs quote source lines, so the renaming broke them until they were pointed at the new ones.

## No circles

At first ten of the parts pointed at each other in circles. They now stand in one order, which a test checks, and each uses only those before it. Most calls upwards were news, such as a notice
or a round that had ended, and the machine now hands those to each part itself. The rest only read a few fields. Those fields became two plain records at the bottom: the chain of certificates, and the count of a
leader's blocks. Answering questions became a part of its own, since it needs both the chain and the replay.

Nothing but convention stops one part from writing another's fields.
