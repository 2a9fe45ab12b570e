# A silent site still counted as near

**Found by** a model that cut off London from a consortium on four sites. At 10,000 deals a second, p99 went over 10 s and deals were refused.

**Cause.** The round trip to a quorum came from pings alone, and a seat that stops answering keeps its last one. It stayed at 17 ms while a quorum took 95. A block's room then took
the distance for a slow uplink, and the throttle on undecided calls took it for overload.

**Fix.** The engine leaves out the seats whose votes are overdue, and passes that trip on with each block. Votes were chosen over pings, since a seat that answers may still be catching up,
and over clock readings, since only the leader gets those. A liar that the quorum needs can lengthen the trip, to at most 300 ms.

**Test.** `TestTheRoundTripIsThatOfTheSeatsWhichVote`.
