# One liar could keep a newcomer from its seat for half a minute

**Found by** a model that ran new seeds of the whole validators. It was seed 506929, on the code of that day. The fault came with the [fix for a slow seat that is needed](needed-slow-seat-churns-leaders.md).

**How it showed.** A newcomer started while several seats were restarting. It sent no message to the engines for 23 s after they were back, and did not take its seat.

**Cause.** A timeout allows for the fourth quickest of the seats that take part. While only four did, that was a liar that answered pings late, so the newcomer's timeout became a minute.
A seat hears when the others are back, and shortens its wait. A newcomer is sent nothing until it asks, and it asks once in each half timeout.

**Fix.** A validator without a seat deposes nobody, so its timeout no longer allows for other seats' slowness. Beside a slow quorum it asks as often as it did at e5075f8.

**Test.** `TestALiarCannotMakeANewcomerStopAsking`. The seed passes too. It was not shown on real processes.
