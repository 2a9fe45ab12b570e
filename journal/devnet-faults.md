# Faults from outside the validator

**Problem.** The scenario needs partitions, delay and skewed clocks, without root and with no fault code in the honest
validator, on 42 processes that must never outlive their parent.

## The network

| option | verdict |
| --- | --- |
| packet filters, `tc`, network namespaces | need root. Not tried |
| a drop-and-delay hook in the mesh | puts fault code in production, and skips the real dialling, TLS and write paths. Not tried |
| a plain TCP relay in front of each validator | it cannot tell who is calling, since TLS hides that, so it cannot cut one pair |
| **SOCKS5, with the validator's name as the user** | chosen. Dialling through a proxy is an ordinary setting, and the handshake names both ends |

A link carries both directions, so the proxy cuts and delays each direction of a connection by itself. No handshake can
finish across a cut of one direction, but the mesh [keeps a link that it doubts](mesh.md#coming-back-after-a-partition), so the other direction stays open.
A partition could discard bytes, which hides a sender's unbounded queue, or hold them back, which loses nothing. The
proxy does the worse half of each: it holds them back in silence, and breaks the connection on `heal`.

The proxy costs a copy and two system calls for every chunk, so `bench` starts it only for workloads with network
faults. The handshake is 90 lines of our own, because the maintained server library was not available to us.

## Clocks

Go reads the time through the vDSO, so a preloaded library cannot change it, and a time namespace does not move the
wall clock. Restarting the validator as a liar would have made every `skew` a crash too. So a devnet's validators run
under a hidden command that reads an offset from standard input. `calltree validator` has no such input.

That pipe is also the lifeline: it closes when the parent dies. A paused validator cannot see that, so Linux is also
asked for SIGKILL on the parent's death. A test kills a parent that has a paused child.

## Ports

Asking the system for a free port fails twice: another devnet can take it before the validator binds, and any outgoing
connection can take it while the validator is killed. Handing down an open listener fixes both, but then a killed
validator still accepts connections. So a devnet owns blocks of 64 ports below the ephemeral range, by listening on
the first of each.

42 validators are ready 0.8 s after the command, and 6.6 s with a million balances (32 shared cores).
