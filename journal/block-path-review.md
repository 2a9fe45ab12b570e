# A review of ordering, the block path and the validator

A model that had written none of it read the changes to `internal/order` and `internal/validator` since 93253d6. It looked for two certified headers at
one height, a liar or a crash that stops a ledger or deposes honest leaders, unpaid work, load that makes less get done, and lost data. Each fix
below has a test that failed before it.

## Found and fixed

| what happened | why the tests missed it | test |
| --- | --- | --- |
| A changed binary certified one height twice, with a lying leader and two lagging validators | The test of a repaired split had the same messages, and wanted them to succeed | `TestLiarsAndLaggardsCannotPassACertifiedHeaderOffAsASplit` |
| A lying leader kept every timeout stretched by a second for ever. A warning of one byte prolonged the last large one, and small inputs paid off a large warning | The test repeated only the same large warning, with no large input | `TestSmallWarningsDoNotProlongALargeOne`, `TestSmallerInputsDoNotBearOutALargeWarning` |
| One old call in each block made an honest leader's warnings of large batches count as false | No test had both | `TestOldCallsBesideLargeBatchesDoNotCostALeaderItsWarnings` |
| With syncs of 40 ms and a load that rose slowly, blocks stayed at 86 kB on links of 1 Gbit/s | Every test began with a burst | `TestSlowSyncsDoNotPassForSlowLinks` |
| A stream that filled a block's room kept the next ledger's batches out until that came first again, which took up to one block for each ledger | The block path's tests have two ledgers | `TestAStreamThatFillsEveryBlockDelaysTheOthersByOneAtMost` |
| Four kept keys fed a false snapshot at once to two empty validators, each of which counted the other's answer | The test had one empty validator | `TestTheKeptKeysOfAPastEpochAreNotBelieved` |
| Questions for old certificates had 1,700 MiB of blocks read in a second, within one seat's budget. Questions for history were also charged for less than they read | The tests' archives cost nothing to read | `TestCertificatesFromTheArchiveCostWhatTheirBlocksTakeToRead` |
| A false certificate, which nobody verified or fined, moved the next block's checks onto the executor's thread | The answer stayed right | `TestOnlyATrueCertificatePutsOffTheChecksOfTheNextBlock` |
| A faulty ledger had 5,000 joins of its shares made in a second, each of up to six pairings, for nothing | Only one liar forged shares | `TestAFaultyLedgersSharesAreJoinedOnlyWithinItsBudget` |
| With gaps of 5 ms, an honest carrier ran into debt for the checks of its own batches, and its messages were dropped. At 8 ms it needed seven eighths of its share | The block path's tests have no door, so they gave it a seat's share | `TestAnHonestCarrierOfManyBlocksStaysInCredit` |

The first fix for the joins ended a source's shortcuts at the first false share. One liar could then take the shortcut away, which a test noticed. Now only a
header that never gets five true shares does that.

### When a validator may sign a second header

Three seats that say they did not sign a header prove nothing, because two may be lying.

| option | |
| --- | --- |
| Never | A ledger that was split could not be repaired. |
| When five dissent | Three of them are honest, so the header had at most four shares. But a split of four to three has too few. |
| Record a split that was seen before the restart | It needs no option, but liars can stage one during a rolling upgrade, and nobody would be asked. |
| Have the operator delete the engine's log | It throws away the votes too, and so uses up a fault. |
| **Five, or three and `--split-at HEIGHT`** | Chosen. The operators can ask each other what the validators cannot prove. The flag names one height, so it does no harm if it is left in place. |

### What a small block says about latency

The room takes the latency of small blocks off the time of large ones. It had assumed that a small block was sent at 100 Mbit/s, so on a fast link it
guessed the latency up to 32 ms too low, which was nearly all of the allowance. Such a block now only bounds the latency from both sides. If syncs
become slow in the middle of a heavy load, the room can still stay near 64 kB until a small block has passed. A shortage of CPU does not do this, since the
allowance grows with the gap.

## Found and not fixed

A follower that forwarded old calls got honest leaders replaced. That has [since been fixed](old-requests.md).

These are reasoned, and have no test:

- Two empty validators that none of their true peers reaches for 5 s believe three kept keys. That cannot be told from three survivors that must rebuild them, so the guarantees now say it.
- A lying leader that puts an old call of 80 KiB into each block is allowed about 160 ms more between blocks.
- A backup that ends between a handover and the new epoch's first block may count the old epoch's surplus blocks as held. The validator corrects that only in memory, so
  a second restart before the restore is confirmed, under a leader that keeps the time still, could sign those few heights.
- A retired validator lends its history to the seats with no budget.

## Checks that had been changed

| check | verdict |
| --- | --- |
| The simulator excused any return of the first seat after 1.5 s | Made stricter. It demands the doubled wait. 1,500 seeds pass, and seed 24 catches a wait that does not double. |
| A validator of another ledger was read 30,000 times a second, and not 2,048 | Put back. |
| The given test of fruitless fetches | It now skips itself, because its block of zeros is compressed. It passes with noise, and `TestFruitlessFetchesReadLittle` counts the same work. |
| `TestFalseShortcutsHoldLittleMemory` | It sent to a follower, which takes no shortcuts. It now sends to the leader. |
| The snapshot tests' two extra seats | Needed, since five must answer. They vouch for nothing. |
| `TestLostDisksRunbook`, and the copy of the test of a crash after a handover | As strict or stricter. The given copy passes too. |
| Filler that cannot be compressed | Needed, and enough for Snappy. |
| The answers and blocks that a liar is served | Raised by about a third, to what a seat's budget and its credit allow. |
| A proposal may pass its size by one request | That is the design, and the tests of a burst bound the block. |

Nothing was found in the preferred leader, compression, the priorities, the archive's records, the store's filter and gaps, or the fuse. Those were read, and not tested further.

## A second review

Another model read the fixes above, the last changes to elections, and the last changes to the ledger's rules. Reading found no wrong answer and no halt.

**A starved follower blamed the next leader.** It counted the blocks that it caught up on as that leader's, so it complained of the old leader's forgery, and two liars
joined it (seed 12194). The blocks that are known to be final during a term's first six now do not count. The first block alone would not do, since it may have been
delivered before the follower learned how far behind it was. Later arrears count as before, or a leader could starve followers to escape blame.
A model that did not write this fix read it. The allowance is bounded by blocks that are final already, and it changes only when a follower complains.

| check | verdict |
| --- | --- |
| A split of four to three needs `--split-at` | Right, but the flag's limits of three dissenters and one window of heights could be removed with no test failing. Each now has a test. |
| The `abort` and `locks` transcripts | They check what they did before. None checked that a younger holder is given its round trip, and one does now. |
| A checkpoint costs 4 syncs, and not 20 | Fair for a small one, which takes three. One of 2 MiB takes more, and is not modelled. With 20, one of 4,000 seeds fails (1281, a newcomer's late certificate). |
| A newcomer owes certificates only from its seat | Right, since nobody needs its share before. |
| A dawdler must go only while the load lasts | It matches the rule, which needs a crowd. So nothing checks a leader that dawdles over fewer than three parties. |

Of seeds 20001 to 30000 of the whole validators, eight failed, with or without the fix. [They have since been traced and mended](honest-leaders.md).

The question about a tree's fate gives away one byte of its serial and a hash, so a faulty ledger outside the tree could find the rest with 2^56 hashes.
