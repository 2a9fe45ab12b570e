# History was copied at half the speed at which it was made

**Found by** a tester of 356aa418, on seven machines.

**How it showed.** Under 10,000 deals a second, an emptied seat took 146 s to copy 76 s of history.

**Cause.** There were two. The copy asked one source for 1 MiB at a time, and rested for 50 ms after each answer. And on busy machines it rested for over twenty
times as long as each check had taken, however fast the ledger was making more.

**Fix.** The end of a gap is cut into up to twelve stretches, which are asked of all the other seats at once (`archive/prefetch.go`). Checking stays in one goroutine and
newest first, because a block of a past epoch is anchored by later ones. A rest ends once the copy would fall below ten times the speed at which its blocks were made.
No message has changed, so seats of 356aa418 serve such a copy.

These are speeds in virtual time, as multiples of 6 MB a second, with 1.5 ms to check each 200 kB and no limit on bandwidth:

| | before | after |
| --- | --- | --- |
| near | 2.6 | 18 |
| round trips of 100 ms | 1.0 | 11 |
| the same, on crowded machines | 0.5 | 10 |

Checking each stretch in a goroutine of its own was the first idea. It cannot work for a replaced seat, all of whose history is of a past epoch.

**Cost.** About a tenth more bytes are sent, since the last answer of a stretch reaches into the next. Up to about 100 MiB of answers wait in memory. On crowded machines the copy
takes up to one core, where it took a twentieth. A silent or lying seat holds the copy up for a few seconds in each minute.

**Test.** `TestHistoryIsCopiedManyTimesAsFastAsItWasMade`.
