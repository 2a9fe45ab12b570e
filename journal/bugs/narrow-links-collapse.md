# Links that carry a fifth of the load bring nearly nothing through

**Found by** a tester of 356aa418, on seven machines. It is open.

**How it showed.** At 10,000 deals a second on uplinks of 50 Mbit/s, 1% of deals were applied, and every ledger changed its leader. `TestNarrow` in `internal/scenario/virtual` shows the same in virtual time.

**Cause.** Everything is late, which looks as if every leader and carrier had failed, and each remedy sends the same bytes again. In that run, followers offered the links
200 to 430 Mbit/s of late requests, and up to 350 Mbit/s of batches that leaders had already sent. Queues grew by a second each second, and blocks stopped. Each new leader is sent the
whole backlog again. Roots meanwhile go on admitting four seconds' worth of calls. The mesh takes a lasting queue for distance, which widens the window and the room.

**What has been tried.** A validator that finds its links queueing waits longer, sends nothing twice for 5 s, gives new calls 8 KiB of a block, and promises no room past the limit.
With queues known at once, that applied 16 to 35% from the tenth second on, and 2 to 16% without the limit on new calls. With pings once a second, as in the mesh, it applied about 4%.
So the sender needs a quicker sign than pings, such as the age of what it has not sent. [The patch](../paths/hold-back-while-links-queue.patch), on 00b006be, has
that attempt among other work that has since landed. In one ledger it took what is ordered from 6% to 14%, with no change of leader. It has not run on processes.

**Test.** `TestALedgerGoesOnOverLinksThatCarryAFifthOfItsLoad` is expected to fail.
