# What a faulty ledger can do through the mesh

## The problem

The mesh knew a peer by its node key alone. A joining ledger that listed another's keys took over their entries, and cut
the links to them. The earlier tests gave every ledger its own keys and at most two liars, so no roster ever had a key twice.

## Options

Refusing such a set at registration leaves the same attack by a handover. Refusing the handover makes one ledger's
validity depend on what others have listed, and lets a faulty ledger claim an honest newcomer's key first. So the mesh
now knows a peer by ledger and key together, and nobody's listing changes anyone else's entry.

`Send` still takes only a key. A message between ledgers is queued under each ledger that lists that key. A false listing
never becomes a link, since the other end must both prove the key and name the ledger.

## The other cases

| a faulty ledger could | now |
| --- | --- |
| keep seven cores busy with messages | its messages are handled one at a time, and each link is read at 64 MiB or 2,048 messages a second |
| leave 30 MiB queued on each of seven links | 10 MiB each |
| sign handovers without end | all greetings' handovers are checked one at a time |
| exchange empty hellos for 20 s, as could any stranger | a greeting ends at the second hello that makes no progress |
| send answers to pings without end | the link is reset |
| fill the log by hanging up | one line in 10 s for each link |
| stay linked once it had left the roster | its links are closed |
| report strain unasked, and cut the limit on all calls from 8,192 to 128 | see below |

## Strain

Ignoring unasked reports is not enough, because one call to the faulty ledger makes the question. There is now one
throttle for this ledger's own strain and one for each neighbour's. A neighbour's applies to a submitter's calls of a
method only if the trace of such a call has named that neighbour in the last 10 s. The first calls of a flood pass
before any outcome has shown where they go; the resting limit of 8,192 bounds those. The earlier test of strain asserted
the fault: it demanded that three unasked reports hold back every call.

## Faults of set-up

A listener used to hang up on a hello from another genesis, so the dialler saw only `EOF`. It now answers first, and both
name the cause. A hello also carries a number that is drawn when the process starts. A restart shows a new number, but only
a clone makes an old one return, so that is what the warning waits for.

## What is left

A faulty ledger can take about two cores and 200 MiB from each validator until it is expelled, by these limits' sum;
that was not measured. It is then [rationed](bugs/expelled-ledger-costs-two-cores.md). It can also have validators open TLS connections to any address that it lists.
