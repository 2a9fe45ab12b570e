# The parts of the block path

`blockpath.Machine` had 190 methods, and any of them could change any field.

| option | |
| --- | --- |
| A package for each part, joined by events | The judge reads nearly every other part, and the order of steps within one input matters. It would have changed behaviour |
| Parts that the machine embeds | Every method would still be the machine's |
| **Types in one package, around a shared core** | Kept |

Each part has its own fields, and lists the other parts that it uses. The core has the time, the ledger's view, the leader and the output. The pace only does sums.
A script moved the methods, and most writes to another part's fields became methods of that part. The largest type then had 42 methods, and the machine 36.

The parts still point at each other in circles, and nothing but convention stops one from writing another's fields. The simulator's planted bugs quote source lines, so the renaming broke them until they were pointed at the new ones.
