# One restart of an HSM paused a validator for good

Found by a tester of f8f3e02b. The fix of `signer-error-stops-validator` had caused it.

**How it showed.** A token forgot its session. The validator neither signed nor exited, where 356aa418 had exited and been started again.
A gateway was lost in the same way, in 356aa418 too.

**Cause.** The driver asked the same signer for ever, and that signer held the dead session.

**Fix.** Every key that comes from `OpenKey` is opened again when it fails, for validators, gateways and clients alike, and `examples/hsm`
then logs in again. A program that logs in only once cannot be helped by that, so a validator exits after ten seconds of failures.

**Cost.** An outage of more than ten seconds costs a restart. The gateway of a program that logs in only once still needs a restart by hand.

**Tests.** `TestAKeyInAVaultIsOpenedAgainAndGivenUpOnlyIfThatNeverHelps`, `TestAValidatorWhoseKeyIsLostEndsSoThatItCanBeStartedAgain`,
`TestAKeyInSoftHSMSignsUntilItIsDestroyed`, and the fault script of this name.
