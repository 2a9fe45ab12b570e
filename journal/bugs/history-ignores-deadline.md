# `History` gave up after ten seconds, whatever its context allowed

**Found by** a model that fixed the clients, from an earlier lead.

**How it showed.** Five validators were paused for 25 s while a Go program read history with a deadline of two minutes. It ended as `unavailable` after 11 s.

**Cause.** Reads, listings and statements wait until the context's deadline. History had a fixed patience of its own.

**Fix.** It has the same patience as the others, and its error still says what held it up. TypeScript's `history` takes no timeout, so it is unchanged.

**Test.** `TestHistoryWaitsForAsLongAsItsContextAllows` in `client`.

**Cost.** If an outage begins during the request, the gateway's `/v1/events` answers when `timeout_ms` is over, and not after ten seconds.
