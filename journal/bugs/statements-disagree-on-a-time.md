# Two statements found different places for one time

**Found by** a tester of 356aa418.

**How it showed.** A ledger's clocks were five minutes ahead for 20 payments, and were put right. The statement to a later time closed at 20, and the one from that time opened at 50.

**Cause.** A validator bisects the blocks' times, and the client took any two neighbours around the time. After a setback there are several such pairs.

**Fix.** A time that the clock has passed twice is refused, and the error says to give a cursor or a height. Headers count the setbacks, so the client finds each by bisecting
certified headers. That works against every release, and for old history.

Two other rules would never refuse. The first passing is stable, but after clocks that were a year ahead for a second, every day of that year would have an empty statement.
The last passing is right then, but after clocks that were behind it moves times for which statements have been given. Nothing in the headers says which clocks were the wrong ones.

**Cost.** Nothing, on a ledger that has had no setback. Otherwise a statement with a time makes about 30 more requests for each setback in a year's history.
Times between the two ends of a setback cannot be used while its blocks are kept.

**Pruned setbacks.** Headers cannot show a setback whose blocks have been pruned. So from format 8 (`SetbacksRemembered`) the ledger keeps the times from which
it was set back. A client that finds fewer setbacks than the header counts asks for those, in one more query, and refuses any time up to the latest that it cannot see.
`TestATimeThatWasPassedInPrunedBlocksTooIsRefused` shows that.

**What is left.** A pruned setback from before format 8 cannot be seen. It matters only to two statements of which the first was taken before the setback, and the second after
its blocks were pruned, while those of the second passing are still kept.

**Tests.** `TestATimeIsOnePlaceOrIsRefusedHoweverTheClocksHaveGone`, and `sdk/typescript/test/setbacks.test.ts`.
