# Another history's certificate made a sound log look damaged

**Found by** `TestALaterEpochDoesNotDecideBetweenHistories` and `TestAReceiptOfALostBlockMakesNoFolderLookDamaged`, once each, under the race detector on a crowded machine.

**How it showed.** `recover` said that a block in the operator's own log "does not give the header that was certified", and refused. Nothing was changed.

**Cause.** A log has blocks without their certificates, so the replay looks for those elsewhere. It took the first true one of that height, which might be of another history.
[An earlier fix](lost-receipt-makes-folders-look-damaged.md) passed over one that marks another payload. But it did so only for receipts, and not for a backup whose
segment happened to be read first. And the header of an empty block, as a leader may order just after a start, has no mark at all.

**Fix.** A log's block takes the certificate that marks its payload, wherever that is found, and never one that marks another. One with no mark is tried. If it does not fit, and no
call can explain that, it is set aside for this payload, and counts as showing a second history.

Seed 746 of the search of disasters showed one more case. Two histories differed only in blocks that a known cut had given up, so they needed no choice, but the longer one's next block did not fit
the other's state. Such a misfit is no longer a fault.

**What was tried.** [A patch](../paths/other-historys-certificate.patch) on 7425dee7 passed over the backup's certificate, but did not go on to look for the right one.

**Tests.** `TestALogsBlockGetsItsOwnCertificateWhicheverIsFoundFirst`, `TestTwoHistoriesThatACutHasGivenUpMakeNeitherLookDamaged`, and the second half of `TestAReceiptOfALostBlockMakesNoFolderLookDamaged`, which takes the marks away.
