# One lost transaction stopped a chain that makes no empty blocks

**Found by** a tester of 356aa418. Later transactions waited behind the missing nonce, no block came, and the port was unavailable for all 170 s.

**Cause.** The carrier sent transactions again, or gave them up, only when it saw new blocks.

**Fix.** While there is no new block, it sends them again every 2 s. After four such times it gives them up if the node still lacks the first. Giving up by the clock alone would
double the price of gas again and again while a chain has halted. The tester's script now books a transfer after 4 s.

**Cost.** On a chain with slow blocks, a waiting transaction is sent a few more times.

**Test.** `TestOutsideALostTransactionDoesNotStopAQuietChain`.
