# Links between validators

## Framing

Frames go over mutual TLS, as the design study advised. Go's TLS makes one system call for each 16 KiB record, so a buffer was
put beneath it. `go test ./internal/validator/mesh -bench Loopback`, 2 cores of a busy 32-core machine, 800 MiB in 256 KiB messages,
three runs each:

| | MB/s | CPU for both ends |
| --- | --- | --- |
| TLS straight on the socket | 508 to 527 | 2.40 to 2.51 s |
| 64 KiB buffers beneath TLS | 555 to 574 | 2.18 to 2.23 s |

The gain is a tenth, and the buffer was kept. A 200-byte message in a burst of 16 takes 2.3 µs.

## Coming back after a partition

When packets vanish, TCP retries ever more rarely, and after a long partition a connection can stay silent for many seconds
after the network has healed. Stranded holds must go within 3 s. Three rules give that without heartbeats on idle links:

- A ping rides along with data at most twice a second, and a link whose ping is not answered in 6 s is reset. The limit is
  that long because a 4 s round trip must not be taken for a dead link.
- A dial that hangs is left running for up to 20 s, and a new one starts beside it every second. One timeout cannot serve both
  a slow link and a quick return.
- The listener adopts a connection only when the dialler sends on it. Otherwise, on a slow link, each late attempt would
  displace the one that had just won.

## Cold links

Links to other ledgers were at first dialled on demand, so that a validator paid only for the ledgers that it talks to. The
slow run showed the cost. With 400 ms between ledgers, the first acknowledgement on a cold link took about 4 s, suspicion came at
1.4 s, and each hop of a tree met its own cold link in turn: 36% of a 20 s run was refused. Links now stand ready in a consortium of up to
eight ledgers. One that is down is redialled only when there is something to send or its validator dials in, so a partition
does not become a storm of dials. Larger consortia still dial on demand, and still have that cost on slow links.

## Who may connect

A validator that missed some rotations knows none of the keys that could tell it about them. So the two ends show each other
the handovers that the other lacks before either is admitted. The same exchange lets a newcomer that has only the genesis be
found, and tells a validator that was replaced while it was down to retire. It cannot help two ledgers that each replace
all seven validators while cut off from each other, since neither has an address to dial.
