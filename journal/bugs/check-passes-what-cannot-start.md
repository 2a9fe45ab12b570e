# `validator check` passed folders on which the validator could not start

**Found by** a model that tested the operator's tools.

**How it showed.** It exited with 0 for a port that was taken, an address that was not the machine's, and data of a newer format.

**Cause.** It compared the three addresses only with each other, and had tests of the folder of its own.

**Fix.** It listens at each address for a moment, unless a validator is running on the folder. It shares the start's tests of the format, of
`rolled-back` and of `retired`.

**Test.** `TestCheckRefusesWhatWouldStopAValidatorAtOnce`.
