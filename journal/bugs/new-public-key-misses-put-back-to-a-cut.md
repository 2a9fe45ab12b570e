# After a change of public key, a backup misses a put-back to before a cut

**Found by** a tester of the cuts that are kept in `tip/`.

**How it shows.** A shipper has only a public key, and gets a new one after a cut. All machines are put back to just before the cut, and the shipper keeps the new key. A confirmed id commits again.

**Cause.** The cut's object was not written again under the new key, so the shipper took it for damaged.

**Fix.** Cuts and tips are renewed with the history, and a cut that is listed but cannot be read keeps the backup from answering.

**Tests.** `TestACutAnswersAShipperWithAPublicKeyThatIsPutBackToJustBeforeIt` and `tools/faults/new-public-key-misses-put-back-to-a-cut.sh`.
