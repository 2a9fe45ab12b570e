# A database that became slow spent its time on pages that it then undid

**Found by** a tester of 356aa418. At 50 ms for each order, two connectors booked about 5 deals a second of a possible 20.

**Cause.** A page was one transaction, whose size doubled after each success until it ran into the time limit again. Each such page also kept the bank's rows locked for all of that limit.

**Fix.** A page is run in several transactions, each sized by the last to take about a second. The server measures that between the lock and the commit. Timing the whole exchange would be
simpler, but a slow standby or a second connector would then shrink every transaction to one order. The size also keeps a transaction to about 64 messages of `RAISE INFO`, which
no setting turns off, and a few hundred of which make the server wait for a frozen connector.

**Cost.** A connector begins with 16 orders, and needs six transactions to reach 1,000. On three cores of a shared machine, in alternate runs of 10 s, a sound database booked
3,695, 3,258 and 2,850 deals a second with 356aa418, and 2,953, 3,338 and 3,910 with this, so any cost is within the noise. At 25 ms for each order, which allows 20 deals a second, two
connectors booked 10 with 356aa418 and 19 with this, in one run of 60 s each.

**Test.** `TestOutsideTroublesInTheBanksCode/slow` and `/info`.
