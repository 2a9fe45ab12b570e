# A chain's connector exited if its node was not up yet

**Found by** a tester of 356aa418, who started the connector 8 s before its node.

**Cause.** `evm.Open` asks the node before the witness's loop begins, and `port run` took its failure as final.

**Fix.** `Open` marks a node that is down, or that says it is still catching up, as unreachable. `port run` waits for that. A refused key or another chain still ends it.

**Cost.** A mistyped address is now waited for, as that of a database is. The command says why.

**Test.** `TestOutsideOnlyANodeThatIsDownOrBehindIsWaitedFor`. The tester's script covers the command's loop.
