# After a second history was certified, a cut called the sound backup damaged

**Found by** a tester, who put every machine back while the storage was away. The ledger waited its 30 s, and certified some empty blocks.

**How it showed.** `recover --cut` said `DAMAGED` of the backup. With `--accept-damage`, as it advised, the cut gave up every payment that had been shipped since the images.

**Cause.** The folders' checkpoint was already past the fork, so the backup's next block did not fit on it. [The earlier fix](put-back-folder-condemns-backup.md) covers only blocks with no certificate.
If the second history was the longer, it won with no refusal at all.

**Fix.** `recover` compares each shipped backup with the rebuilt ledger at the last height that both have. Another certified block there, since the last cut, proves two histories.
It then changes nothing, and says how to keep either. `--accept-damage` does not cover that. A cut that has all its signatures is entered as before.

Leaving the folders out unasked would be wrong, since the second history may have confirmed calls too. The file `rolled-back` is not needed as proof, since the operators may stop the ledger before the backup does.

**Cost.** The operators must choose, and run the command again. Only shipped backups are compared in this way. Another history in a folder or a file is reported as missing blocks.

**Tests.** `TestACutLeavesTheChoiceOfTwoHistoriesToTheOperators`, and `tools/faults/late-put-back-condemns-backup.sh`.
