# A new deal was booked on the hold of a lost one

**Found by** reading the fixes of 356aa418's double payments.

**How it showed.** A ledger and its connector were restored from old images, and a new deal drew the id of a hold of the lost history. The outside
system answered that it was held, and then confirmed the lost deal's terms.

**Cause.** A starting witness compared only the deals that terms name. A chain's terms, and those of a port with its own contract, name none.

**Fix.** It compares the terms themselves, as bytes or as JSON values, and answers no try while a hold differs from its order. A lost hold with the same
terms does what the new order asks, and its own deal was paid nothing.

**Cost.** A starting witness reads the open orders with their terms, on every kind of port.

**What is left.** A system that lists no terms gives the same answers for a lost hold as for one that another witness has just placed. To answer no
try that is held when a witness starts would refuse sound deals at every restart.

**Tests.** `TestNoDealIsBookedOnAHoldWithOtherTerms`. `TestNoDealIsBookedOnALostHoldWhoseTermsAreNotKept` is expected to fail.
