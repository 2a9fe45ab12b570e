# Work that the meter did not see

## The problem

[The meter](block-budget.md) bounds the jobs of a block. An outside review of 93253d6 found eight ways to make a validator work or keep memory
outside it, nearly all by legal calls. A block of 219 KiB took 61 s, one call scanned for 17 s, and 32 calls took a validator past 1 GiB.

The tests had missed them for one reason. They checked the meter against the costs that we had thought of, and the simulator judges answers, not
effort. Nothing compared what a block really took with what it was charged. So the last section matters most: it is that comparison.

## Waiters

Each release judged every waiter of the key. Waiters for one lock, for funds and for prefixes all had this shape.

| option | why not |
| --- | --- |
| charge for the judging | a release is not a job and cannot be put off, so the block would know its cost and still pay it |
| each waiter watches the one hold or waiter that blocks it | many readers behind a row of writers all move at each abort, and the order of watchers would have to be saved |
| sort waiters for funds by amount | a tree's own reservations shift its threshold, and it does nothing for prefixes |
| give all waking an allowance | one member could then slow every plain lock to the pace of the sweep |
| **a glance for plain locks, and an allowance for the rest** | chosen |

An entry's holders are one tree, or all have one mode. So whatever blocks the first waiter of a mode blocks the others too, except for the only
holder itself, and a glance at no more than six waiters is exact. It needs a line for each mode, and those are B-trees, since inserting into a slice
was also quadratic. Funds and prefixes are searched while a quarter of the block's budget lasts. What that overlooks is found by the sweep,
which reviews waiters anyway, so no new state is saved. Format 2 is the same code with an endless allowance and no glance.

Deals that waited to open one balance went on one by one, because their wait was for the lock that they had needed when they arrived. A credit that
waits to learn that a balance is missing has the same fault. All waiters of a key now ask again when it becomes a balance, which happens once.
The script's 200 first credits took 2.1 s, against 1.9 s on a balance that existed. Before, 17 to 51 of them committed.

## Deleted keys

The ledger cannot charge for the deleted keys that a scan passes, since validators compact at different times. Turning Pebble's compaction of
tombstones back on would have more than doubled all compaction again, and would not help with those still in a layer. So the store remembers
the gaps that scans find, and a write into a gap splits it.

That alone would not have been enough. Pebble walks to its next live key even when a layer's key comes first, and the old scan also stepped on after
its last key. Neither walk lies in a gap that the scan learns of. Every move of the iterator now has a limit. The script's slowest call went from
17 s to 70 ms. The gaps are lost at a restart, or once they take 16 MiB, and each deleted key is then walked once more.

## Records, outcomes and commits

A write loaded the record that it replaced and kept it until the decision. Counting that against the tree's 8 MiB would have made legal trees
fail. An entry now keeps only a mark for a record of over 256 bytes, and the block pays for the load. The script's validator went from 2.7 GB to 200 MiB.

A repeated call rewrote its whole outcome. Storing only the later expiry would have left the read, which a clashing call also causes. A large
outcome's result and trace are now stored apart from its memo.

Commits were free, and nine bytes can commit 8 MiB.

| option | why not |
| --- | --- |
| queue a commit as a job | the acknowledgement of a batch means that its commits are applied, so it would need a second kind |
| stop between batches | one batch can commit all that a root may hold |
| have the root cut its batches | it does not know what a participant holds, and may be faulty |
| **apply the commits that fit, and leave the batch unconsumed** | chosen |

A commit looks idempotent, so the first design kept no place in the batch. But a faulty ledger can bring a tree back between two deliveries, and the
second would then commit its late call. The stream therefore saves how far it got. The price is that a member's heavy commits delay that one stream,
by at most 16 blocks. Followers do not blame their leader meanwhile.

That did not fix the memory: the script still reached 1,184 MiB. We had guessed that the leaves were the cost. A heap profile showed 239 MiB of events, and
up to four copies of them in checkpoints. Two waited for the disk, a third was captured before it waited, and writing one copied it. Parking a tree
also counted as writes, and so caused more checkpoints. With one copy at a time, and heavy trees parked at once, the script reaches 701 MiB, and an
honest call waits 0.4 s in place of 3.4 s. With records in place of events it reaches 720 MiB. These three changes were not measured apart.

## Decoding

Protobuf's library copies a packed list at each run. Refusing such an encoding would change what a logged block did, so it is unpacked first.
Arguments without commas were rescanned to the next comma at each token. The token's own grammar now bounds that, and three million random
tokens read as they did before.

## The search

Go's fuzzer keeps an input for a new branch, and a quadratic loop takes none. `internal/scenario/cost` breeds inputs by their cost instead. A gene is one
thing and a count, spread over the powers of two, so a single mutation can make something a thousand times as long. The yardstick is the standard mix
in the same process, with no real signatures: about 70 ns and 12 bytes for each step, where 8 bytes of payload count as a step, and 13 ns and 3.8 bytes
for each byte decoded.

Blocks are judged one by one, since the blocks that set a fault up would otherwise dilute it. Each block counts as 20,000 steps more than it was charged. A
third of what a use of a key costs may be spent once by a later block, since a first scan puts earlier writes in order.

| with this fix taken out | trials until it was found | cost, as a multiple of the mix's | the same input with the fix |
| --- | --- | --- | --- |
| packed runs | 171 | 1,792 in memory | 1.4 |
| arguments without commas | 506 | 234 in CPU | 0.8 |
| waiters | 372 | 34 in CPU | 1.6 |
| deleted keys | 605 | 58 in memory | 2.1 |
| replaced records | 44 | 24 in memory | 2.9 |
| brackets | 505 | 44 in memory | 1.3 |

A search stops at its first input over twenty, so these are not the worst cases. Four of them were not found at first, and each time the search was at fault.
It needed counts that lean towards large ones, a state that already has large records, and an assignment whose right side is made outside the loop. The first edit
for the commas was also milder than the real fault. One find was blamed on the wrong fault, so the test now runs each input again with the fix in.

It found these by itself, and each now has a charge:

| what | times the mix's cost |
| --- | --- |
| repeated calls with large outcomes, before their fix, and then the page that each reads | 81, and 20 |
| a write of a large value that has to wait | 45 |
| committing or parking large writes, partly because a buffer grew by a quarter at a time | 40 |
| thousands of tiny batches, decoded before any certificate was checked | 34 |
| arguments of tiny maps, or of many elements | 30 |
| printing ints of 256 bits | 24 |
| a payload of one-byte requests, each of which had its error worded | 24 |
| a certified batch of empty messages, or with unknown fields | 22 |
| aborting trees with many holds on long keys | 21 |

New charges for contracts fall on the block and not on a method's own 500,000 steps, so that they make no method fail. Brackets are the exception,
since they were always documented as steps.

With every fix in, one run of ten minutes of each search, on a busy machine, found at most this:

| search | trials | times the mix's cost |
| --- | --- | --- |
| arguments | 22,139 | 10 in CPU |
| Starlark | 17,497 | 13 in memory |
| holds | 2,301 | 10 in CPU |
| state | 1,760 | 10 in CPU |
| messages | 28,958 | 18 in memory |

The figures for holds and state are exactly ten because a block draws on what earlier uses of keys have prepaid only until it is down to that.
Without that allowance, the first scan over 15,000 freshly deleted keys of 500 bytes took 58 times the mix's memory, once.

## Without the allowances

The 20,000 steps and the prepaid third were our own choice, so we took them out. Every search then failed at once, on blocks with nothing in them: an empty block is
charged no steps and has 335 bytes, and takes 60 to 200 µs with cold caches. No input changes that, and the pace bounds it. The next failures were a store's buffer of 64 KiB,
made by whichever small call came first. One block is the wrong unit for work that many share.

So an input is now judged twice. After each of its blocks, all the work so far, less what an empty block was measured to take, is set against all the charges so far. That has
no allowance, and no later charge can pay for earlier work. The old judgement of each block alone stays beside it, because cheap blocks dilute a costly one. A message's
4,096 spare bytes became the 2,500 that a validator really charges for any message.

The running total then failed on sequences of one or two small calls, at 20 to 26 times, for well under a millisecond of work. One cause was real and is gone: the first write after
each checkpoint took a chunk of 64 KiB. For the rest, a short sequence is now repeated until it has been charged 20,000 steps, with all its work counted. The three such inputs then
cost under 4 times the mix, so theirs was work that a ledger does once.

The yardstick moves too. When the standard mix came to allocate 1.5 bytes for each byte decoded in place of 2.7, lists of tiny elements went from 17 times to 30 without changing.
Decoders grow a list by a quarter at a time, so `untrusted` now counts the elements of a dense message and makes each list once. Eight tiny batches of a delivery are decoded on a carrier's
word, where sixteen were. With no allowance, the search also found a certified batch whose calls had lists of numbers in many runs, at 36 times. Such a batch is now encoded again, and pays for that.
Whoever makes the mix cheaper should run the searches again.

## The handlers

A peer pays in time and not in steps, so the sixth search has a different yardstick. One validator of a simulated fleet floods another for 0.3 s, through the real door,
driver, Simplex engine and block path, with real messages that are changed, signed again and lengthened. All that the victim does meanwhile, with real checks priced in place of the
stand-ins, is set against the sender's share of that time. That needs no look at the accounts, so it also tests them.

| what it found | times the budget | fix |
| --- | --- | --- |
| a message of tiny repeated or unknown fields | 13 in CPU | a peer's message may hold nothing but its values, so the first such field ends the decoding |
| a forwarded "call" of tiny fields, which the pool walked twice under the block path's lock to cut off a nonce | 15 in CPU | the walk stops where a real call must have ended |
| tiny forwarded requests that do not parse | 8 in CPU | each is charged as a signature |

All are under twenty, but thirteen times the budget would have let another ledger's validators take thirteen cores.

With the charge for fetches taken out, the search first found nothing in 100 s. The simulated disk took simulated time, and so slowed the flood as the budget should have.
The victim's work now takes no simulated time, and that fault was found after 134 trials, at 216 times in memory. A fetch that reads
one block which it does not send was not found in 150 s, so that fault is left to the simulator, which counts the reads.

## What is still outside

- Aborts are charged but not spread over blocks. One batch can release all that a root may hold, which [takes 0.2 s](bugs/unpaid-work-leads.md).
- A checkpoint encodes all that is in flight, up to 128 MiB for each root. Only trees that have voted can be parked.
- Compiling a deployed source is not charged. It needs five of the ledger's own validators.
- The handlers of CometBFT, of snapshots and of the archive's copying are not in the simulator, so only the decoding of their messages is searched.
- The lying validator of the sixth search does not propose blocks of its own making. The other five search those.
- The search for messages passed twenty once more. After 575 s it found 24.5 times the mix's memory: uncertified deliveries of tiny batches with unknown fields. Each such
  batch was decoded twice on a carrier's word, so those are now left until they are certified. A longer search may find more of this kind.
