# A short stall stopped the copy of history for forty times as long

**Found by** a model that ran the tests under the race detector, on four busy cores. `TestEverySeatChangesHands/simplex` failed once.

**How it showed.** The ledger stood still for 15 s after a handover, and recovered. The test ran out of its 90 s, with
`not known: pending at main`, and the keeper `founder4` was still waiting.

**No call was stuck.** In that build a keeper that was stopped returned no error. The test had been waiting for the keeper, took its end
for success when the time ran out, and sent the next rotation with a context that had already ended. A keeper now returns `ErrStopped`, so
the test names it. The keeper was right to wait: its successor never logged `whole=true`, which the others had done within 2 s.

**Cause.** On crowded machines the copy of history rests for up to 40 times as long as it took to check a batch. That work is timed by
the clock, so a stall of the disk or of the process counted as work, and 15 s of it brought ten minutes of rest. Reading an archive through
had the same fault, at 9 times on any machine and up to 49 on crowded ones. Nothing was lost, but the keeper had to stay, and the newcomer
could not serve old blocks.

The failed run did not log its rests, so it is an inference that this is what held its copy up. A stall of 3 s was put into one check of the
same test, on two busy cores. In both runs the copy rested for over two minutes, and the test ran out of time waiting for the keeper.

**Fix.** No rest lasts longer than 5 s. With the same stall and load, both copies were whole after about 8 s. Those two runs went on at 10 to
21 s a rotation, which is still too slow for seven in 90 s. Without the added load, the test passes with the stall.

**Tests.** `TestACopyGoesOnSoonAfterAStall` and `TestReadingThroughGoesOnSoonAfterAStall`, in `internal/validator/archive`.

**Cost.** On the most crowded machines, a copy takes more than 3% of a core if 16 blocks take over 125 ms to check. Reading through takes
more than a tenth of a disk's time if a segment of 8 MiB takes over 0.55 s to read.
