# Ledgers of 4 to 31 validators

Up to format 4 every ledger had seven seats. Three constants said so in 267 lines of 106 files, and a dozen other numbers had been chosen for
seven without saying so. A pilot could not start with four, and thirteen banks could not each have a seat.

## Every threshold asks a set

`wire.ValidatorSet` gives n, f = (n - 1) / 3, the quorum n - f, and f + 1. The constants are gone, so each use had to say whose set it means.
Most mean the ledger's own. Those that do not are easy to miss: the words on a stream are counted by the destination's set, a round by the set of
its own height, a roll call by each peer's, and a client's replies by the set that it asked, which `client.Validator.Set` keeps.

**The quorum is n - f, and not 2f + 1.** They are equal only at 4, 7, 10 and so on. With six seats, two groups of 2f + 1 = 3 need not meet at all.
Two groups of n - f share n - 2f, which is at least f + 1. Each argument was read again with that:

| where | what it needs | why it holds for every n |
| --- | --- | --- |
| certificates, notarizations, skips | two quorums share an honest seat | n - 2f >= f + 1 |
| anticipation | a quorum that finalizes meets any that skips | the same |
| giving up a slot, or resuming while others abstain | the rest are no quorum | f + 1 leave n - f - 1 |
| the ledger's time | the highest reading but f lies between honest ones | a leader waits for n - f readings, of which f + 1 are honest |
| terms and welcomes | a quorum has f + 1 honest seats, who bring the rest along | n - 2f >= f + 1 |
| CometBFT's own count | more than two thirds | floor(2n / 3) + 1 is n - f for each remainder of n by 3, so no voting powers are needed |

One expression had 2f in it, in the client's courier. It only bounds how many seats an errand avoids, and stays.

## Sizes that were hidden

| what | at 31 seats | now |
| --- | --- | --- |
| three feeds in the Go client, and `uint8` bitmaps in its courier | did not compile, or lost seats from 8 on | f + 1 feeds, and 32 bits |
| 16 KiB for a share with its certificate | a handover with the longest addresses has 27 KiB, and would be dropped | 32 KiB |
| 16 handovers in a hello of 256 KiB, 256 in a keeper's question, 1,000 in a reply | the message would pass its limit for ever | each is cut by bytes too |
| 48 KiB of a peer's handovers | five handovers | grows with the square of the size, and is unchanged up to seven |
| 32 peers and 128 votes for each stall in the `comet` engine | no room for a newcomer, or for three rounds | by the set |
| one cache of 1,024 sums of keys | 44 million quorums push out those of every small set | sets above nine have a cache of their own, and mostly miss it |
| Node's warning at 11 listeners of one signal | printed from ten seats on | the limit is raised |

A peer's share of a validator's CPU was `1 / Seats`, so that a whole faulty ledger could take one core. It stays a seventh. An honest leader
carries most of its ledger's traffic whatever the size, and a thirty-first would slow it. So a wholly faulty ledger of 31 can cost a peer 4.4 cores,
and ten liars of its own 2.5.

## Changing the size

A `Rotation` with `seats` set adds or removes one seat, in the three blocks of any rotation. A new kind of proposal would have needed its own
guest, snapshot, roster and health, all of which already follow the rotation that waits.

**Which seat closes the gap.** Shifting all later seats down renumbers up to 30 validators, and drops every client's session with them. The last
validator moves into the gap instead. The proposal names the leaver's key as well as its seat, so it cannot come to mean somebody else.

**When the new set is ready.** Seven seats with two down could remove a third, and the six would never have the five that seal the handover.

| option | |
| --- | --- |
| judge the readings of the block that enacts it, and refuse | a leader proposes as soon as it has a quorum of the old set, so a healthy ledger would often be refused, and a lying leader could refuse at will. Each refusal uses up the proposal's number |
| use the heights of readings that the ledger keeps | a leader leaves out most readings, so those say nothing of a healthy seat |
| ask only in the command | a program could enact without asking |
| **wait for a block with readings of a quorum of the new set, each signed after the proposal** | chosen. Seats show those to everyone, so a leader that leaves them out is replaced |

Validators also decline such a proposal at the door while they cannot reach enough seats. That uses up no number, and names who is missing.

**Who leads afterwards.** Simplex's leader is the term modulo n. The first guess was that one change of leader would do no harm. But a ledger that
has given the lead back to seat 0 once is in term 7, which at eight seats names the newcomer, to which no other ledger has a link. The lead then
comes back in term 8, which names the next newcomer. So a change of size begins a term that follows from the epoch and names seat 0.

**Old formats.** A ledger of format 4 must refuse what 397c831 refuses, even from a faulty peer, or the two releases would come apart. So it follows
no handover to another size, takes no decree with eight approvals, and reads 14 readings of a block.

## What the simulators found

- Distant validators join a peer's shares themselves, under the set that they know. Shares of the next epoch joined under the old, smaller quorum,
  failed under their own, and an honest carrier was shunned. With seven seats the same certificate is good under both sets, so this never showed.
  3 of the first 200 seeds met it. A shortcut now takes only a header of its set's epoch.
- When seat 0 is removed and the last validator moves in, "seat 0 leads" is no news to a peer, which went on sending to the leaver for half a
  second. 1 seed in 2,000 was late by that. The leader now shows each peer a change of size at once.

## Many dead proposers in a row

On real processes, a `comet` ledger of 31 whose first ten seats were killed made no block for about 25 s, and 278 of 472 deals were refused. Each dead
seat cost a round, and each round waited longer than the last, so the cost grew with the square of f. The waits now grow more slowly in a large
set, and a round whose proposer's link has broken does not wait for its proposal. The same run then refused none, and its slowest deal took 10 s, with 51 validators on four cores.
Simplex already passed over such seats, and its slowest took 3.8 s.

## Many liars in a row

2 of 1,000 seeds with whole validators had a large ledger whose first seats all censored a rotation. In the one that was traced, seven liars led for
about 3 s each, and the lead went back to seat 0 after 2, 4 and 8 s, so no honest seat had led after 30 s. With more than two liars to pass, seat 0's wait
now starts afresh with each new leader. Both seeds then pass. A censor still costs its ledger some seconds, and f of them in a row cost f times that.
