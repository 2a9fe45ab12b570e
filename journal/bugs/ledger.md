# Found in the ledger

| what went wrong | how it was found | the fix |
| --- | --- | --- |
| A dry run ignored other trees' holds. It was certified `insufficient` although a credit had been saved at its root 2.6 s before, behind a cut link, and the same real call then committed | the independent check, seed 3 | a dry run judges by the real holds, and is refused as `conflict` where they leave the answer open (the `dry` transcript) |
| Trees that started within one tick of the ledger's time had the same age, and their random serials broke the tie. On slow links a second offer for a cargo then wounded the first | the `slow` workload | ages from one root strictly increase |
| A span could begin "−8 ms" after its tree, because a segment's ledger may be a little behind the root | reading a trace | it is never less than zero |
| Two liars could move time by replaying a reading that a third seat had signed while its clock was wrong | reasoning from the bug that `random --seed 9` found | a reading names the height at which it was made, and cannot replace a later one |
| A ledger that had joined later took holds for a tree whose root had not registered it. The root could not hear its notice or send it the abort, so they stayed until it did | reading `addHolder` | such a ledger refuses a root's trees until it has heard from that root, and registering a ledger sends it a greeting (the `latecomer` transcript) |
| After a ledger regained its quorum, its refusals named healthy peers | the five-minute split | see [Whom to blame](../time-and-suspicion.md#whom-to-blame) |
| A tree that had scanned a prefix was told, when wounded, which key beneath it the older tree wanted | reading `wound` | the reason names the tree's own hold (the `locks` transcript) |
| A forwarded call's result could repeat a field that an earlier ledger had added. The client got both, and most JSON readers keep the last | reading `joinFields` | the tree fails (`TestAForwardedResultMayNotRepeatAField`) |
| A leader could hide one forgery behind each sound delivery with no batches, since forgeries were found by comparing two totals. It then kept the lead; nothing forged was executed | reading `Decode` | deliveries are judged one by one (`TestADeliveryWithNoBatchesHidesNoForgery`) |
