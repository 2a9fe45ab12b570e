# History in storage

## The problem

`cash` adds about 14 TB of history a year at 3,000 deals a second, to each validator's disk, and a newcomer copied all of it. The only remedy was to delete
old history. A backup now ships the archive's segments to storage, so the disk can drop them if they can be served from there.

## What makes a stored segment trustworthy

| | |
| --- | --- |
| A list of hashes on the validator's own disk | The cheapest to check. But it is lost with the disk, and a newcomer has none, so a second way would be needed for those |
| A list of hashes in storage, signed by the leaver | One liar's list would make its honest successor leave entries out. Rejected |
| Check a whole segment when it is fetched | An idle ledger's segment has tens of thousands of certificates, and a search by time touches twenty segments |
| **Check the blocks that are read, as a copy from a peer is checked** | Chosen. The code was there, and it does not matter who wrote the segment |

A reader checks one block at first, and doubles that up to sixteen, since certificates cost less together. A page of history counts each such block as 32 KiB,
so that it ends after about a thousand.

## What says that something is missing

The first design took the storage's list for the truth. If the oldest files were then deleted, or the setting named an empty bucket, a validator would have said
that its history begins later. A reader that starts from the oldest block would have begun there in silence. So one number stays on the disk, which is the lowest height
that has ever been in storage. From there on a validator gives blocks or an error. A recovery writes that number too, when it copies back only the newest history.

A gap in storage is the same to the backfill as a gap on the disk, so it is filled from the other validators.

## When a segment may go

The shipper says what it has stored, but a write that was acknowledged may still be unreadable, as with a key that has no secret half. So the archive reads
the segment back and compares it, and writes it itself if it differs. That costs one download of each segment.

## What waits for storage

Nothing that a deal needs. Certificates for a peer that is replaying come only from the disk. A peer's question about old history is answered on another goroutine,
since its votes come on the same link. Readers of old history wait in a line of their own.

A newcomer with empty storage first wrote what it copied to its disk, in front of the oldest segment, from where it was to be moved. But the oldest segment is moved only
if the rest fill the limit, so one large copied segment stayed for good, and a quick copy could have outrun the moving. What does not fit now goes straight to storage.

## What is still weak

- The list of segments is in memory, and is read whole each hour. That is about 1.7 million names for each year and shelf at 3,000 deals a second. It has been run only with hundreds.
- A validator that has taken over a leaver's history has read only a few of its files. A rotten one is found when it is read, or by the hourly samples.
- Each read fetches a whole segment. A statement whose postings are far apart in time fetches one for each.
