# The TypeScript SDK followed a handover to an unsound set

**Found by** a model that reviewed the code. It takes five liars to certify such a handover.

**How it showed.** It was read, and then shown in a test: a newcomer with another's BLS key, or a node key of small order, was accepted.

**Cause.** `Trust.follow` checked the certificate, and not the new set's keys, names and proofs of possession as Go's `CheckSet` does.

**Fix.** It checks each seat that has changed, and that the seats are distinct.

**Test.** `seats.test.ts` in the TypeScript SDK.

**Cost.** One more check of a BLS signature for each newcomer.
