# Calling a rotation off too late made both validators erase their keys

**Found by** a model that tested the operator's tools.

**How it showed.** A call-off was enacted 4.5 s after the newcomer had taken the seat, while two other seats hung. The leaver got the seat back and erased its keys all the same,
and the newcomer erased its own. Four seats were left.

**Cause.** A call-off is a rotation to the present holder, so a late one was a rotation to a leaver, which may erase its keys at any moment.

**Fix.** From format 4, a ledger gives no seat to a node key that has given one up. A late call-off is rejected, and says why.

**Test.** `TestAValidatorThatHasLeftIsGivenNoSeat` in `internal/ledger`.

**Cost.** A validator that comes back needs new keys, even if it kept a copy of the old ones.
