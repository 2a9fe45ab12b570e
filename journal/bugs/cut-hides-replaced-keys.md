# Operators signed a cut that replaced their BLS keys unseen

**Found by** a model that tested the operator's tools.

**How it showed.** The drafter gave each seat its old node key with a BLS key of the drafter's own. No signer was shown any change.

**Cause.** The description compared only node keys. More widely, a signer checked the height and the state's hash, and took the rest of the header on trust. That
includes the root of its statements, and the list of headers that need no certificate.

**Fix.** A signer works the header out again from its own sources, and compares each listed header with its own. It refuses a kept node key with another BLS key,
and a change of scheme. Every other change of a seat is shown.

**Cost.** An operator that has lost only its BLS key needs a new node key too.

**Test.** `TestSignersAreShownEveryChangeOfASeatAndKeepTheirBLSKeys` and `TestADrafterCanHideNothingInACutsHeader`.
