# Several open slots

## The problem

A validator voted in a slot only once it had seen the slot before notarized. With a quorum on two sides of an ocean that takes a round trip, so a ledger made one block in 95 ms.
An input waited half of that for its block, and the block then held 95 ms of work. [An earlier attempt](three-delays.md#proposing-without-waiting-for-a-slot) opened two slots and lost,
because only one block could be anticipated.

## The rules

They apply from format 5, and add no message and no field. K = 6 slots may be open, and A = 8 blocks anticipated.

1. **Voting ahead.** A validator that has voted for a block may vote for the leader's child of that block in the very next slot, up to K − 1 slots past the one that it is in.
   It still votes once in a slot, enters slots only by certificates, and finalizes and skips as before.
2. **Reserving.** A vote to notarize still needs a synced reservation. A sync reserves up to two slots past the last vote, and never past the last open slot. A restart forfeits them all.
3. **Spoiled slots.** After a certificate of skips, a change of leader or a restart, a validator skips at once each slot in which it has, or may have, voted for what can no longer be notarized.
4. **Abstaining.** A starter abstains for 2(K − 1) more slots.
5. **Anticipating.** It anticipates a block if it has voted to finalize that block or a descendant, has skipped neither its slot nor a later one, and was not abstaining there.
6. **One block for a height.** It anticipates a block only if the ancestor A blocks below is final and exactly A slots earlier. With A = 1 that is the old rule.
7. **The switch.** Rules 4 and 6 bind from when the validator has executed the switch to format 5. It uses rule 1, and anticipates more than one block, only 12 blocks later.

## Why it is safe

Call a block *notarizable* if its honest votes and all the liars' would make a quorum. The old proof needs only that a slot has one such block, and that its parent is notarizable with every slot between skipped.

- **Agreement.** Each honest voter for a notarizable block had seen its parent notarized, or had voted for that parent. If any had seen it, it is notarizable. If none had, the same honest votes make it so.
- **Anticipation is a vote to finalize.** The sync before the vote for the descendant holds the block, and a notarization at or past its slot. So every later skip starts after it, and by rule 5 no earlier one covers it.
- **Shares mean one block.** All who anticipate height h know the final block at h − A, which is unique. So they mean the same slot, which has one notarizable block. A quorum of shares leaves no quorum to skip it.
  The obvious rule, "consecutive slots since my last final block", is wrong. Two honest validators anticipate x and its child b. Both slots are skipped, x's payload becomes final in a later slot, and b's is proposed after it.
  One more honest share makes five, and that slot can still be skipped.
- **Abstention.** The starter voted at most K slots past a certificate. Its honest signers had synced a slot at most K − 1 before that one, and one of them answers. So it signed nothing past the answers' slot + 2K − 1.
- **The switch.** A validator anticipates at most five heights past what it has executed under the old rule 6, so the two rules never meet at one height. Nobody votes 12 blocks past what it has executed,
  so once anyone votes ahead, a starter's answers show the switch as final, and it executes that before it signs.

## What liars can still do

- A lying leader can leave five more slots spoiled when it goes. Each costs a delay and a sync, which together is less than half a timeout.
- A skipped slot stops anticipation for eight blocks, where it was one. That costs those blocks a delay.
- As before, at most f honest validators can have anticipated an abandoned block: whoever skipped its slot anticipates no descendant until it is final.

## Pace

The leader leaves at least a fifth of the quorum's round trip between blocks, so that open slots are spread evenly. The gap still follows contention, so crowded machines open fewer slots, down to one.
The quorum's round trip leaves out seats whose votes are overdue, and may then rise to at most 300 ms, since a liar can be among the rest.
The cap on the gap follows the time to certify a block less its three delays. With them in it, a crowded machine without London left 120 ms between blocks. That change was not timed by itself.

## What it gains

On a quiet 32-core machine, `site-loss` ran at 10,000 deals a second for 30 s, three times on each commit in turn. Every audit passed.

| | 870cf08b, one slot | 3866a4e1 |
| --- | --- | --- |
| p50 in the second half of the outage, ms | 1,489 (1,463 to 1,647) | 1,006 (975 to 1,024) |
| p99 there | 2,304 (1,937 to 2,811) | 1,649 (1,541 to 2,197) |
| refused | 9,267 (0 to 18,273) | 0 |
| CPU-ms for a deal | 1.78 (1.67 to 2.05) | 1.98 (1.97 to 2.01) |

Most single seconds had a p99 of 1.1 to 1.2 s. The rest is changes of tariff, and deals that were under way when London came back.
In virtual time with all validators 80 ms apart, a hop takes 128 ms, of which the wires need 120. Near ledgers open no slots. They pay ten more blocks of abstention at each start.

## What a second reading found

| finding | outcome |
| --- | --- |
| A parent may never get a certificate | nothing needed one. `TestBlocksThatNeverHaveACertificateAreFetchedAndExecuted` has that liar |
| Blocks past a handover, or at the start of an epoch | votes past a handover are dropped with their epoch, as before, and the driver anticipates nothing past one or past a decree. An epoch's first eight blocks are not anticipated |
| The windows of 4 and 12 would bind | both widen by two round trips, in `replica/window.go`. So does the number of blocks for which a new leader is not blamed |
| With five left, one abandoned block stops the ledger | in virtual time none was abandoned at the cut, but two validators did at the heal in 2 of 12 runs, when two terms followed each other within 3 ms. Nothing is now anticipated in an inherited slot, and none was seen again on eight seeds |
| Slow syncs | see the options |

The longer abstention at first took 240 ms on an idle ledger, in which a late starter and two liars were three faults. A starter's empty blocks may now come in one burst.

## The second in which a site goes

In virtual time, London goes silent with three leaders, at 400 deals a second with syncs of 3 ms. Each row adds to the one before, over four to eight seeds.

| | longest pause of a ledger, s | p99 of the worst second, s |
| --- | --- | --- |
| open slots | 1.5 | 2.6 |
| the timeout does not grow while the leader is silent | 1.3 | 2.8 to 3.1: the lead now always went to London's other seat |
| a seat is absent by its own distance | 1.3 | 2.4 |
| Virginia fetches from seats that took part in the change | 0.6 to 0.75 | 1.6 to 1.8 |
| the new leader opens slots at once, with room for its backlog | 0.5 to 0.7 | 1.6. At 10,000 a second, 1.96 fell to 1.80 (one seed) |
| followers of a thin but steady ledger expect its next block | 0.5 to 0.6 | 1.5 to 1.7 |

What is left is a deal's own 0.9 s, the timeout of 0.27 s, and three or four round trips: for the wishes, Virginia's missing blocks, the skips and the first block.

## Options

| option | why not |
| --- | --- |
| the header names its slot, in place of rule 6 | execution, backups and the other engine would all need slots |
| one skip for all the spoiled slots | a validator that cast it alone could finalize nothing for six slots, and with five up the ledger would stop until a timeout |
| answers say how far their sender has voted, for a shorter abstention | a new field, to save ten blocks at a restart |
| [the vote to finalize shares the digest's sync](paths/shared-sync.patch) | at most 2% in virtual time, with syncs of 1, 3 and 10 ms. It halves the syncs, which may matter on a shared disk, where it was not tried |
| a reserved vote goes before the sync of others | nothing at 3 ms, and 4% at 10 ms |
| syncs on a thread of their own | not built, and the next thing to try. A hop pays for nearly five syncs where it needs one, because the ordering thread waits for each |
| fetch first from seats that were heard in the last 100 ms | no gain: the silent site had usually been asked by then |
