# A shipper proves its chain

**A shipper ships and deletes no block until its own archive has the block with which its shelf ends.** A header covers all the blocks before it, so one comparison proves the whole shelf.

This replaces a rule under which the validator released blocks as far as it had checked them against the shelf's last certificate. That check is meant to stop a ledger, so it believes only
a quorum of the present epoch, and passes whatever it cannot judge. To stop a shipper needs less proof, since storage that lies can end its own backup anyway.

## Knowing the last block without a secret key

| option | verdict |
| --- | --- |
| compare heights | A second history outgrows the first |
| note the last block beside the mark | The note is put back with the machine |
| a hash in the name of each object of the log | Earlier releases could not read the shelf |
| the certificate in a name | It is too long |
| the certificate in a plain object | A header tells how many outcomes a block has |
| a tip: the hash in a name, and the certificate under a password that is made of the public key | Chosen. A list protects the backup, and a read stops the ledger. Earlier releases pass over it |

The tip is written before the log. The other order would leave, after a kill, blocks that no tip covers.

## Ends that cannot be compared

| the shelf ends with | the shipper | why |
| --- | --- | --- |
| a block that a cut has given up | goes on | Operators have admitted that loss, and the ledger needs a backup at once |
| a block that its archive has pruned | goes on | A shipper that was down for longer than `archive_mib` lasts is in the same state, and no hash is left to compare |
| a block that e06120f6 shipped and that it cannot read, before any cut | goes on | Names and sizes are those of a sound upgrade. This ends with its first tip |

[Refusing the last two](paths/refuse-and-rekey.patch) was tried. It ends the backup of every shipper with a public key at its upgrade, and of any that returns after a long outage
(`TestASoundShipperGoesOnFromAnEndThatItCannotCompare`). Those are ordinary events, and a ledger with no backup is the greater danger. The other validators are still shown any certificate that can be read.
