# A call that was never sent outlived its patience

If a ledger's validators all became unreachable, a call that had reached none of them could stay pending until its caller gave up, where it should have been refused.

The Go client looked at such calls whenever the ledger's silence was a whole multiple of 250 ms. A validator's word on the age of its last block could set that count
to any number of milliseconds, and it then never was. The same look narrows the windows before a ledger returns. It now goes by the clock.

The TypeScript SDK looked only when it moved to another validator, and only if all its earlier connections had failed. Hosts that are silent keep one connecting.
It now looks four times a second, and takes the call back from a connection that is still being made.

We found both while looking for why a test had once stayed pending, but neither explains that, since its client should have heard from nobody. The client's tests all use the
same keys, so a validator of one test that was given the port of another's stopped one passed for it. Doing that on purpose gave the same failure. Tests now keep their addresses.
