# A shipper overwrote the last copy of lost blocks

**How it showed.** The machines were put back, and the end of the backup was pruned or unreadable.

**Cause.** An end that could not be compared passed. `local_history_mib` wrote with no comparison at all, and history could be ahead of the last tip.

**Fix.** In doubt the shipper begins a new shelf. All history goes through the shipper, after a tip.

**Tests.** `TestAShipperKnowsALostHistoryAtAHeightThatItHasPruned`, `TestAShipperWithAPublicKeyKnowsALostHistoryWithoutATip`, `TestOldHistoryIsMovedOnlyToAShelfThatIsProved` and `TestHistoryThatIsAheadOfTheLogIsNotShippedOver`.
