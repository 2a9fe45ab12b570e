# Operators could switch a ledger that had been put back after a cut of e06120f6

**How it showed.** A ledger in format 5 was cut, and later put back to images. Its backup did not stop it, and only warned. After the switch it took calls on a second history.

**Cause.** A header of format 5 does not name its ledger's cut. So a certificate from after a cut may be a rival's, and no validator stops for it.

**Fix.** Below format 6, `approve` of the switch asks the approver's own validator for shippers that have not proved their backups the ledger's own, or whose latest block it lacks.
It refuses while there is one, unless it is given `--guess`. A ledger in format 6 is not asked, so an upgrade from b4049aa6 is as before.

**Why not in the validators.** A shipper's word has no signature that they could check. One liar would keep the switch out of every block, and an old ledger can dismiss nobody.

**Limit.** A folder of e06120f6 has no list of its shippers. So one that stays down, and has never answered on a later release, is forgotten once the ledger runs.

**Tests.** `TestAnOldLedgersSwitchIsNotApprovedBesideAnUnprovedBackup` in `cli`, and `tools/faults/old-cut-hides-put-back-from-switch.sh`.
