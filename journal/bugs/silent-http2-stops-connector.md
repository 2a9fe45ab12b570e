# A silent HTTP/2 connection stopped a connector for minutes

**Found by** a tester of 356aa418. New connections worked at once, yet the port refused every deal for 464 s.

**Cause.** Go keeps an HTTP/2 connection after a request on it has timed out, and the connector sent no pings. With HTTP/1.1, each of up to a hundred idle connections could cost one request its time.

**Fix.** A connection that has been quiet for 3 s is tested, by HTTP/2 and by TCP, and is given up after 3 s more. On Linux that also holds while a request is unacknowledged, which matters
for a chain's node, whose requests may take a minute. A request with no reply closes the idle connections. The tester's script now books a sale after 7 s.

**Cost.** A link that carries nothing for 6 s loses its connections, and their orders come again.

**Test.** `TestSilentConnectionsCostOneRequest`. No Go test covers TCP's own limits.
