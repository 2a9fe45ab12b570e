# Nothing bounded the CPU of strangers' handshakes

Found by a tester of e06120f6.

**How it showed.** It was read in the code, and not run. The lobby bounded places and memory, but each new connection got a TLS handshake at once.

**Cause.** The lobby never turns a newcomer away, and had no other means.

**Fix.** A connection's first bytes wait for a turn. A listener gives 500 a second, after a burst of 1,000, evenly among hosts. A connection that shows a key gives its turn back.
A limit for each host alone would not bound many hosts, and one queue for all would let a flood keep everyone out.

**Cost.** During a flood, a client waits 2 ms for each flooding host. One on the same host as the flood shares its turns.

**Test.** `TestAFloodOfHandshakesIsBoundedAndKeepsNoOtherHostOut`.
