# A record of format 5 hid the second ledger that lost a deal

**Found by** a tester of format 6. e06120f6 has it too.

**How it showed.** A root and a participant both lost a deal that a third ledger applied while in format 5. The split named only the root.

**Cause.** The root finds a lost deal's participants in its proof, and a record of format 5 has none. It took that for there being no others.

**Fix.** The outcome of such a deal also names each peer that has had a cut and has not shown the commit, as one that may lack it. Clients print "and perhaps on title".
Sending the commit to those peers would have had them certify a split of a deal in which they may have had no part.

**Cost.** A ledger that had no part can be among them. No ledger knows any more whether it had.

**Tests.** `TestASplitWithNoProofNamesTheLedgersThatMayLackItToo` and `tools/faults/format-5-record-hides-second-loser.sh`.
