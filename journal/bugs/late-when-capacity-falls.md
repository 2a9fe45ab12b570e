# Every deal became late when a ledger lost capacity

When a lost site or a slow machine left less capacity than the load that had been fitting, validators went on taking that load. Deals took over ten seconds,
and many then missed their deadlines. The door took slow trees for distance, and learnt their time as the usual one.

It now notices trees that go on becoming slower, and drains the queue. [Shedding when capacity falls](../lost-capacity.md) has the design, and `client/shedding_test.go` the tests.
