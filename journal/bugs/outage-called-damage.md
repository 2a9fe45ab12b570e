# An outage, an empty storage and another's key were called damage

**Found by** a tester of e06120f6.

**How it showed.** After three seconds of 503, `recover` called a sound backup `DAMAGED` and advised `--accept-damage`, which gave up confirmed
blocks. It said the same of the empty storage of a new machine, and of a shelf under the key of another validator.

**Cause.** Any error of a source was a fault, and reads were not tried again.

**Fix.** Reads are repeated. An outage that lasts, trouble on this machine, or a shipper that has replaced a part ends the recovery, and
`--accept-damage` does not cover those. An own storage that is empty is passed over. So is a shelf of another validator under another key, except in
a cut.

**Test.** `TestADryRunTellsDamageFromAllElse`, `TestADownloadThatBreaksOrStallsIsMadeAgain`.

**Cost and limits.** A storage that is gone for good must be taken out of the command or the settings.
