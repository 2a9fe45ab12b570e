# A backup is what a reader finds

The shipper used to list its shelf once, and then count its own writes. Each caller of storage chose its own deadline, and its own meaning for an error.
About twenty bugs came from those two habits. Two rules replace them.

1. **A shipper's status comes from a fresh list.** Whenever that lacks a checkpoint under the present keys, or a log from there on, the next checkpoint is shipped.
2. **Only what was read and failed a check, or is known to be absent, is damaged.** Package `storage` ends stalls, repeats reads, and names the four ways in which a read fails.

## Knowing which key an object has

A shipper may have only a public key, so it cannot read anything back.

| option | verdict |
| --- | --- |
| a new shelf for each pair of keys | An observer's new node key would upload all history again. Plain history that is only in storage would stay plain. The documented layout would change |
| the key in each object's name | Earlier releases could not read the shelf |
| times of modification | A copy of the storage changes them |
| one plain object that is replaced | It needs the right to read, and a path round the encryption |
| a label that is all in its name, with a serial number | Chosen. It needs only lists and writes, and earlier releases pass over it |

The label has the place where the shelf ended when it got its keys. Only a checkpoint above that counts, so no object of the log that a recovery needs can have an older key.
It also has the checkpoint's size, which shows a part that is lost or cut short, and the first height of history, which shows a loss of the oldest files.

## An empty folder

To fill an emptied storage again is right, and to fill a bare mount point is wrong, and both are empty folders. We first meant to remember the mount point that the folder was on.
That fails in a container, where the path stays a mount point although the host's disk is missing. The data folder therefore remembers the shelf's id, and the folder's device and
inode. Either one is enough. Devices change at a reboot, but the shelf is then there.

## Wrong guesses

- A 404 is not always an absent object, nor a 200 a stored one. Front ends answer in the server's place.
- An upload seemed to stall on a slow link, because the kernel had taken 4 MiB of it at once.
- The S3 library sends an empty body in chunks when it signs it, which a plain proxy does not pass on.
