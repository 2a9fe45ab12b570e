# A service's rate limit closed its port for good

**Found by** a tester of 356aa418. With 5,000 booked deals, 50 ids on a page and 50 requests a second, no audit ended, and so no try was reported. One 502 in 60 pages did the same.

**Cause.** The listing ended at its first failed page, and began again from the first id. A 429 to the request for the place also threw a page's answers away, and counted as a
time at which the service may have lost commits. A chain's audit failed at a 429 too, and any audit that needed over ten minutes could never end.

**Fix.** A request that meets 429 waits and is repeated, for a service and for a chain's node. It is no break. A page of the listing is also repeated for 5 s after any other failure
that may pass. An audit's time limit doubles whenever it has not been enough.

**Cost.** `port audit` may wait five minutes for one request, where it failed at once. Each audit of a service still reads its whole listing.

**Test.** `TestAListingGoesOnAfterAPageHasFailed`, `TestARateLimitLosesNoAnswerAndIsNoBreak`, `TestARequestWaitsForANodesRateLimit` and `TestBooksOfAnyLengthAreReadInTheEnd`.
