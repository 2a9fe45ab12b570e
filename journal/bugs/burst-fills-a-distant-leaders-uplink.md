# A burst cost a distant leader its term

**Found by** the simulator, in 2 of 200 seeds with a sharp burst: 12 MB of calls, on uplinks of 100 Mbit/s, with validators 12 ms apart.

**A window of full blocks.** A block has the room that the links carry in more than a round trip. With open slots the leader proposed five such blocks in 54 ms, and kept 1.1 MB waiting on each link.
Every block then took 0.6 s, so its clock readings were old, and the followers deposed the leader for holding the time back.
A distant leader now adds no proposal while those under way hold more than a room of requests of over 32 KiB. `TestALeaderAddsNothingToABacklogOfLargeProposals` shows it.

| the leader waits while | result |
| --- | --- |
| any bytes under way pass a few rooms | Not tried. It would also bind on fast links, where the room is only twice the usual block and eight blocks are under way |
| its oldest proposal is a patience old, and all hold two rooms | 6 of 600 seeds failed, at any distance. The queue is already long by then |
| large requests hold two thirds of a room | 3 of 212 seeds at 12 ms failed. Blocks went one at a time, and followers complained that something was left out |
| **large requests hold a room** | All 212 passed |

**An inherited burst.** A liar with an unlimited uplink ordered 5 MB in 0.65 s. Its successor took that for a steady load, began with three blocks of 420 kB, and timed out.
The inherited room now goes by at most twice what the load has been throughout the last second or two. `TestALeaderDoesNotInheritTheRoomOfAShortBurst` shows it.

**Its own heir.** A leader that stayed through a handover inherited room too, in place of what it had measured. `TestALeaderThatStaysThroughAHandoverKeepsItsRoom` shows it.

**What is left.** A burst of small calls, or of other ledgers' batches, can still fill the window with full blocks.
