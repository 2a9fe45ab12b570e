# After a power cut that followed a handover, the ledger needed five of the old seats

**Found by:** a model that tested ordering, the block path and storage.

**How it showed.** A dead validator was replaced, all lost power within 2 s, and two did not return. Five present seats were up, and no block was
certified.

**Cause.** The certificates of the old epoch's last blocks were only in archives that had not been synced, and only the old set can make them again.

**Fix.** A validator signs a handover only once every earlier certificate is synced in its archive. At least two of the five signers are among
any five of the new seats. A sync of the archive now also covers the files that a waiting checkpoint has yet to sync.

**Tests.** `TestAnyFiveValidatorsMakeProgress` cuts the power in simulated time, at the moment when the handover is sealed, and
`TestASealedHandoverDoesNotOutliveTheCertificatesBeforeIt` does so with slow archives.
`TestASyncCoversWhatAnEarlierOneHasYetToSync` covers the archive.

**Cost.** A handover waits for two more syncs. Until it is certified, it still needs five seats of the old set, as any change of seats must.
