# Links between validators

## One connection for each pair

At first a connection carried messages one way, from its dialler. Every message then drew a TCP acknowledgement of its own,
and woke a writer goroutine. On small virtual machines the kernel took 44% of the time. Now one connection carries both ways,
the sender encrypts and writes on its own goroutine, and all that is due to a peer is one record and one write.

Counts for one block, summed over its seven validators, with clients' traffic. 42 validators on 4 cores of a very busy
machine, Ed25519, 300 deals a second, 6 s of each run. The first two columns differ only in the mesh, and are two runs each.

| | two connections (987f766) | one connection | with the engine's fewer messages, and the [runtime's settings](runtime.md) (24e3d63) |
| --- | --- | --- | --- |
| sockets in all | 3,505 | 1,781 | 1,779 |
| packets | 249, 247 | 215, 215 | 50 |
| of which bare acknowledgements | 99, 101 | 55, 55 | 9 |
| system calls | 1,126, 1,036 | 1,090, 1,101 | 457 |
| context switches | 525, 522 | 491, 494 | 203 |
| kernel time, ms | 11.1, 12.9 | 10.4, 10.5 | 5.9 |
| resident MiB of a validator | 105 | 85 | 128 |

By itself the change saved 13% of the packets and 6% of the switches, and no system calls. That is less than we expected. Packets
with data even rose, from 148 to 160, probably because a starved writer goroutine used to find several messages waiting. The floor is one packet,
one write and one read for each message, so the large gain had to come from sending fewer. Once messages alternate between a leader and
a follower, nearly every acknowledgement rides on data. The runs were too noisy to show a change in latency.

- A write never waits. What the socket does not take, and any batch over 256 KiB, goes to a goroutine that lasts as long as the backlog.
  TLS writes into a buffer, because a peer could otherwise make it block, under its lock, on an answer to a key update.
- Reads and writes are raw system calls, since the usual ones wake the runtime's monitor thread. That was not measured by itself.
- Each wake-up still ends with a read that finds nothing. Skipping it after a short read would miss a close that arrived with the data.
- Buffers for writing are pooled. The 64 KiB one for reading is gone: with the other it had gained a tenth on bulk transfers, but it
  cost a copy of every message, and memory on every idle link.

## Who chooses the connection

Both ends may dial at once, and only one may be able to. The end with the lower key chooses, and says so with a token. A dialler of the
other kind shows the last token that it was sent, so the chooser can tell a late attempt, which it refuses, from a deliberate one or a
new process, which it takes at once. A rule by the time of arrival would have been simpler, but a starved process could reset a good link with it.
The listener adopts nothing until the dialler has spoken last. Otherwise a faulty ledger that lists an honest validator's key and address could have
others dial it in vain, and displace their real links.

## Coming back after a partition

When packets vanish, TCP retries ever more rarely, and after a long partition a connection can stay silent for many seconds
after the network has healed. Stranded holds must go within 3 s. These rules give that without heartbeats:

- Whatever arrives shows that the peer is there. Only a write that nothing follows for 1 s brings a ping. So a link that is idle, or used
  both ways, has none. TCP's own keep-alive comes after 2 minutes, not 15 s, and is there for firewalls.
- After 6 s more the link is in doubt. It is dialled again but stays in use, until a new connection is ready or the old one speaks.
  Closing it would turn every cut of one direction into a cut of both, and a frozen peer's thaw into a loss of messages.
- A dial that hangs is left running for up to 20 s, and a new one starts beside it every second. One timeout cannot serve both
  a slow link and a quick return.

Round trips are measured only while someone asks for them, by a ping that waits up to 3 s for a write to ride on. It holds a random
number, so a peer cannot answer early. The answer leaves at once: if it waited and said for how long, a peer could claim to be near.

## Cold links

Links to other ledgers were at first dialled on demand. With 400 ms between ledgers, the first acknowledgement on a cold link took about 4 s,
suspicion came at 1.4 s, and 36% of a 20 s run was refused. Links then stood ready in consortia of up to eight ledgers, and larger ones kept the
fault. An idle link now has no buffers of the mesh's own and no pings, so all links stand, and the second mechanism is gone. A validator dials eight
at a time, which paces a cold start to what the machines can do. A link with something to send goes ahead of those. One that is down
and not needed is tried ever more rarely, down to twice a minute, since its validator may be unable to dial in. It was later [run with 336 validators](growth.md#eight-regions).

## Who may connect

A validator that missed some rotations knows none of the keys that could tell it about them. So the two ends show each other
the handovers that the other lacks before either is admitted. The same exchange lets a newcomer that has only the genesis be
found, and tells a validator that was replaced while it was down to retire. It cannot help two ledgers that each replace
all seven validators while cut off from each other, since neither has an address to dial.

## The rules in detail, as of 0.7.0

### Measuring a link

| what | how it is found |
| --- | --- |
| the round trip | A ping holds a random number, so a peer can seem farther than it is, but not nearer. |
| loss | Linux counts the packets that it had to send again. The count fades by half every 5 s. Other systems report no loss. |
| whether it is up | A write that nothing follows for 1 s brings a ping, as does the first write on an idle link. The link is down while the answer is 200 ms and two round trips late. |
| a wrong MTU | The first ping on a connection follows a full packet of padding, and so does one every 5 s between the seats of a ledger. A link that drops only large packets therefore falls silent. |

[Monitoring](../docs/monitoring.md) lists the metrics.

### Loss and short outages

TCP waits at least 200 ms to send a lost packet again, and twice as long each further time. So it finds the end of an outage up to as late
again as the outage has lasted, and then delivers all that has piled up. A validator shortens both waits.

- From Linux 6.15, the first wait is a round trip and 50 ms, or 10 ms on a link that is losing packets.
- After three timeouts in a row, it drops the connection with all that is in it. A peer that is only slow or frozen still acknowledges packets, and keeps its connection.
- It dials a missing seat of its own ledger every 100 ms at first, and once a second after 20 s. When any link comes back, it dials the others at once.
- While a lost link has no connection, it keeps only the messages of the last 200 ms and four round trips. A peer that returns asks for the blocks that it lacks.

Through a SOCKS5 proxy, the system sees only the way to the proxy. A silent link is then dialled again after 7 s.
