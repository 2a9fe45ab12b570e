# Images from before the switch to format 8 brought a removed key back

Found by a tester of c6365624, in the fix of [the same fault in one format](fork-hides-deposited-revocation.md).

**How it showed.** A ledger switched to format 8 and removed a stolen key. It was then restored from images of format 7, enacted three
proposals, and was cut. Its peer returned the lost deposit, and the key worked all the same.

**Cause.** A returned deposit that was older than all those which the ledger remembered went by its version. The fork had run in format 7,
so the ledger remembered only its last deposit, whose version had passed the lost one. A fork of over 1,024 deposits had the same effect.

**Fix.** The exception is gone. In format 8 a ledger heeds every returned deposit that it does not know as its own.

**Cost.** The ledger cannot tell a lost deposit from one of its own that it has forgotten, or had replaced in format 7. If a peer that is far
behind or faulty returns such a one, a grant that was taken away then and given again since is taken away again. `propose reopen` lists it.

**Tests.** `TestAnImageFromBeforeTheSwitchHidesNoLostDeposit`, and the fault script of this name.
