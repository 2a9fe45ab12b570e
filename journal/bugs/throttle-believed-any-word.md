# The throttle believed any seat's overload and any client's backlog

**Found by** a reading of the throttle.

**How it showed.** One lying seat could keep an idle root in the state of overload, so that it shed the first calls of a burst. One client could claim a backlog of billions.

**Cause.** Neither word was checked against anything.

**Fix.** A seat's word counts only while the ledger has calls under way. Clients together are believed for at most sixteen times the limit in a period.

**Cost.** None.

**What is left.** In a busy ledger, a liar can still make a follower begin its next term as if overloaded. An honest overload has only one witness, the leader, so no vote can settle that.

**Tests.** `TestOneSeatsWordDoesNotOverloadAnIdleRoot` and `TestAClientsWildBacklogIsSoonForgotten`.
