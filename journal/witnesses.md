# Whoever has seen a block is a witness

## The problem

Machines that are put back to images with their marks have the same bytes as restarted ones, so only somebody outside them can tell. Two could: a shipped backup, and a peer that a lost block had sent a batch.
A ledger has no backup by default, and most of its calls send no peer anything. In a tester's run such a ledger lost five confirmed payments and committed one again, for the very member who had their receipts, while `health`, `verify` and a running peer noticed nothing.
With a backup whose storage was down, the ledger waited 30 s and then did the same.

## The rule

A ledger stops once a client, a peer or a backup shows a certificate that follows its latest cut and contradicts its blocks. One function, `View.Certifiers`, says for all three which certificates count.
Before, peers and backups each had a rule of their own. That for peers ignored the cut, so one liar with a block of a rival could stop a sound ledger, and an exception had been added for closed ledgers. Both are gone.

## Clients

| option | why not |
| --- | --- |
| a field in a session's first request | a client cannot know which handover to show until it has heard the validator's epoch, and a session that is refused tells it nothing. `verify` has no session |
| the client refuses a block that contradicts its own by height and time | it tells nobody else, and sees nothing once the second history has outgrown the first |
| keep the certificate in the `Trust`, from whatever was read | a page of history could replace a lost block's certificate before that had been shown |
| **a method of its own, `Show`, before each session** | chosen |

The Go SDK shows while the session's greeting is on its way, so that adds no round trip. The TypeScript SDK has no greeting, and pays one round trip for each connection.
A certificate that the archive has costs one read and no check of a signature. A forgery costs one check, and its sender the connection. Checks run one at a time, and each connection has one place in that line.
A fine by key was not possible, since those who show have no keys, and one by host would let a forger shut out everybody behind its proxy.

A validator passes a contradiction on to the others and stops 200 ms later. It writes its note and stops hearing its engine at once.
`verify` shows the last block of each run of receipts with no gap of 2.5 s, since a put-back takes longer than that. The highest alone would not do, because a file may have receipts of both histories.

**Earlier epochs.** At first only the present epoch counted, since retired keys may have been kept. One rotation of the second history would then have hidden the first. Now f + 1 signers that still have seats are enough.
That leaves one false stop in theory: a validator signs a block ahead of its finality, so an abandoned block has up to f honest signatures, and liars and kept keys together could complete it. It takes more than f faulty keys of that epoch.

## Peers

The next two peers by name get an empty batch, at most once a second. To send it to all would be 47 more leaves in every block of the largest consortium.

The first draft asked for an acknowledgement, as the batches for fences do. That doubles the batches, and gets a peer suspected after a call that never needed it. So only one in 64 asks, which bounds what waits for a peer that is down.
The first draft also woke the ledger through `WakeAtMs`. Everything that runs a ledger takes that for work in flight, and idle ledgers were found busy. It is now a time of its own, which only the leader heeds.
A leader that ignores it delays the batch until the next heartbeat, which is at most 2 s after the last block.

These are counts from the block path's simulator, for ledgers of seven:

| | |
| --- | --- |
| messages between idle ledgers, in a minute | 0, as before |
| batches after a quiet minute, or after a read | 0 |
| batches for one call on one ledger | 2, one to each witness |
| batches for any rate of calls | at most 2 a second, and none in a block that has one for that peer anyway |
| messages for one such batch | 59 (237 for 4). One is the delivery. The rest are each seat's questions to three of the peer's, as for any batch that nobody acknowledges |
| blocks | at most one more a second at the sender, and one at each witness |
| leaves | a ledger that has had an outcome has two more stream heads in every block, idle or not, unless it dealt with those peers anyway |
| a client | one request for each connection, of one certificate. The command line also writes one small file for each ledger that has answered |

## A cold start

The wait no longer gives up. After 30 s one answer is enough: a backup's, a witnessing peer's, or the operator's. To wait for all would let one dead shipper halt a ledger.
A peer that is itself waiting is not current, so two ledgers with dead storage would have waited for each other. A seat now says when it has replayed its own log, and f + 1 such seats are an answer.

A backup that is new answers at once with nothing, so only those that had answered before the start count. A folder from before format 6 has no such list, and waits for any validator that reports a backup.
`mark-latest` takes the operator's word only after a wait in vain, and that word ends with the next block. So it cannot be given in advance and copied into an image.

A ledger with no backup waits for nobody, since one missing ledger must not hold up the rest. `health` warns of it.

## What is left

A ledger that is put back confirms calls until a witness speaks, if it has no backup or its witnesses lack the lost blocks. A liar that claims a backup and never answers can make a lone ledger's blackout need its operators.
A client that only follows history shows nothing, though its cursor fails. A certificate whose height the archive has pruned is compared only by time.

## What each witness keeps

Besides its latest certificate, a client, a seat or an observer keeps the handovers that it knows. A backup has the last block that was
shipped in each epoch, from its shipper's own on. Before format 7, one new block made a stale folder sound again, and it now takes about a
dozen.
