# The inbox, and withdrawing a draft

## The problem

A draft was a file. A co-signer could not find the deal that waited for it, could not try it without asking the others for a second, dry draft, and could
not take a signature back: a signed draft stayed good for up to seven days in anyone's hands.

## Where drafts live

| option | why not |
| --- | --- |
| a mailbox on each validator, outside the ledger | a liar hides a draft, a restart loses it, and a withdrawal must be ordered anyway |
| a built-in contract | each message would use up an id, and no contract can bar or abort a call |
| a fourth kind of request | a new field, lane and signature in the payload, the pool, the API and both SDKs |
| **a query that may write** | chosen. Queries are already signed, ordered, metered by member, and answered in a certified leaf that is not archived |

The price is that a leader may order a query again until it expires. So each action only moves forward: signatures are added and never removed, and
a draft that has ended is not stored again. The SDKs must also not say "nothing changed" when such a query goes unanswered.

Running a call never touches the inbox. Removing a draft when its call is decided would have cost every deal a lookup. Instead a listing looks up each
draft's outcome, and ended drafts are dropped when their sender needs the room. That also lets a sender see who declined.

## What a withdrawal bars

Our first idea was to record a rejection under the id, which costs other deals nothing. But anyone can make up a draft that names another member as
submitter and itself as co-signer. It could then use up that member's future invoice numbers, and learn from the answer which were used.

Barring the draft's digest is too narrow. Outcomes are matched by intent, which leaves out the expiry. The same terms with another expiry could then commit
after a certified "will never commit". So a withdrawal bars the id with the intent, and it is kept for good, because a ledger's time can go back.
Another call with that id is treated as if it did not exist, and a test compares the answers for a used, a running and a free id byte for byte.

An attempt must look for a withdrawal. Each submitter has a highest withdrawn id, and a higher id needs no read. Counters and UUIDv7s rise, so a test finds
the same reads and steps for a deal after 100 withdrawals as before. A submitter with random ids, or one for whom somebody has withdrawn a very high id, pays one read that misses.

## Rehearsing

A contract asks who has signed, so a dry run needs every signer. We did not let a real signature stand for a dry run, since that changes the check of every
call. The rehearsal is instead the draft's bytes with `dry_run` appended, and each party signs it when it sends or rehearses. It has no sealing key,
because the private half would have to pass through the root's validators. Holds on other ledgers are therefore only counted.

## Signing by fingerprint

`inbox sign` refuses an id, since a sender could withdraw the draft that was read and send another under that id. It wants 32 digits, because the sender makes
both drafts, and so needs only a collision.

## Work

Steps that the meter counted, of 400,000 in a block:

| drafts in the inbox | send, with one signature | list them all | withdraw |
| --- | --- | --- | --- |
| 10 | 2,275 | 1,477 | 230 |
| 1,000 | 2,275 | 139,522 in three pages | 230 |

A send at the quota looks at all its sender's drafts, for 106,363 steps, and drops all that have ended. The sender's own lane pays for that.
