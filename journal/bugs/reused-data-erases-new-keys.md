# A seated validator erased its own keys when it was given a leaver's data

**Found by** a model that tested the operator's tools.

**How it showed.** A successor was started on its leaver's data folder. It overwrote its own keys, and logged that it had been replaced.

**Cause.** The mere presence of `data/retired` called for erasing whatever keys the settings named.

**Fix.** The record names the retired keys. A validator that has any other key refuses to start, and erases nothing. So does one with a key file that
it cannot read. A record of an earlier release names no key, so a leaver that stopped between writing one and erasing its keys needs its operator to
destroy them.

**Test.** `TestKeysAreErasedOnlyOnceARecordNamesThem`, and `TestCheckRefusesWhatWouldStopAValidatorAtOnce` for a file that cannot be read.
