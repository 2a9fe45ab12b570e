# A backup is a checkpoint and the log after it

## The problem

A backup was a copy of one moment. Any deal with another ledger since then stopped the restored ledger for good, and any other deal was forgotten in silence. To make a
live copy usable at all, it called a roll of its own seats and of every peer, and waited for quiet, so it failed whenever another ledger was down. Of 301 bug reports in one
round, 37 were about backups and restores.

## What is shipped

A validator or an observer hands each certified block to a queue in memory. One thread ships that every 200 ms. Another ships closed segments of history, and a whole
checkpoint when the log since the last weighs half the state. So a replay is bounded by the size of the state, and checkpoints are at most twice the log in bytes.

| option | why not |
| --- | --- |
| ship the engine's own files | two formats, which hold votes and abandoned blocks, and a reader cannot check them from the genesis. Payloads with their certificates are the same for both engines |
| ship Pebble's tables, which are incremental by nature | compactions write each key several times, and the files differ between validators, so no hash could be compared |
| spool blocks on disk while storage is down | a full disk would then stop deals. Dropping them costs one new checkpoint |
| compute history again from the log | the log could never be thinned |
| one shelf for the ledger, filled by whoever leads | needs agreement on who writes. A shelf for each validator needs none |

Names carry the epoch. The first layout had heights alone, until we saw that a cut uses heights again, and that the blocks which it gives up have valid certificates.

**No certificate covers a state.** The header's digest is a running hash of writes. A forged balance in a checkpoint shows only if a later block of the log touches it. We
considered having f + 1 seats vouch for each shipped checkpoint, as for a snapshot. That makes every validator read its whole state for each one, and a shipper would again
depend on others being up. So the shipper signs, its key must have a seat or be named with `--trust`, and `recover` prints a hash that operators can compare. A cut's
signers each check that hash.

## What proves that nothing followed the log

This took four designs.

1. **A last word in the shipped log.** It goes stale as soon as its validator restarts and is killed with the shipment behind. The word must be withdrawn before the next
   signature, so it must be on the validator's own machine, and outlast its folder.
2. **A last word beside each key: "I signed nothing above H".** A quorum of those is a proof. But seven validators never stop at one height. A certificate can exist
   for the fifth-highest word, and the proof needs the log to reach the third-highest. When operators stop one after another, the last four may also have signed a block
   that the shipper never saw certified. So the ordinary clean stop would often have needed a cut.
3. **Drain before stopping,** with the leader proposing nothing more. That mends a simultaneous stop, but not one after another, and it lengthens every restart of a leader.
   Both 2 and 3 also start each engine with no votes in an old epoch. Slots would be used twice, and one survivor that came back late with its log could wedge the rest.
4. **Keep the votes themselves.** At a clean stop the engine's last files go beside the key, with the certificates since the last checkpoint. With a state from anywhere, that
   is an ordinary restart, and its safety is the engine's own. Nobody exchanges words, each operator runs `recover` alone, and a log that ends some seconds early is completed
   from the farewell. We chose this. It costs some tens of MB beside the key, and a copy at each stop.

An earlier binary would vote without withdrawing a farewell, so none is left while a ledger is in format 4.

## Folders that are empty or old

Both engines already ask four others how far the ledger has come before they vote. Seven empty folders simply answered each other. So the fix is to know which folders have
forgotten, and to let those not answer. A count is kept beside the key and among the votes. A stale validator keeps silent on a request that every release answers, the list
of snapshots, so the links carry nothing new and this works in format 4.

| option | why not |
| --- | --- |
| a stale validator signs nothing until others have certified a new block | two empty and one down would then stall, as would one empty and two down. Both go on today |
| keep the last signed height beside the key | a sync for each block. Unsynced, a power cut could make all seven look stale |
| mark the keys that have run | a sealed copy of the keys has no mark, and would found the ledger again. So `init` marks the keys that have not |
| let three survivors carry two stale seats, as the old runbook did by hand | safe only if exactly two are let in, and the stale cannot agree on which. Three survivors now sign a cut |

The price of the last line is that four lost disks need a cut which admits a loss, where honest survivors used to be enough. Such a cut keeps certified blocks only. A block
whose certificate only a client has is kept if its receipt is given to `recover`.

A copy that is put back is noticed only if a checkpoint, a start or a stop came after it. A machine that is put back with its mark is not noticed at all, until a peer shows a later block.

## Wrong guesses

- SeaweedFS seemed to hang on the shipper's first write. It waits 15 s after its start before it adds a volume.
- The S3 library replaces any of Amazon's hosts with that of the region. Its transport now refuses every host but the one that was given.
- A whole cut first took only final blocks from the survivors' logs. Distant validators sign a block before it is final, so it now takes that one too.
