# Observers

## The problem

A ledger's only live copies were its seats. A standby had to fetch a snapshot when it was needed, a distant copy had to be a distant seat that
slowed the others, and every reader of history cost the validators. An observer should follow with no seat, and count toward nothing.

## What was there

A newcomer already followed without voting, on both engines. But it is heard on purpose, because the ledger may need it at any moment. Running one as
an observer showed four ways in which it moves the ledger:

| | |
| --- | --- |
| Simplex grants a guest's wish for a slot | An idle ledger ordered two blocks for one that started, and a liar could ask without end |
| The second engine believes that a peer is ahead | One that claimed 1,000 blocks more caused 252 messages between the seats in 1.5 s |
| A question about a certificate above a seat's height wakes its engine | More empty blocks |
| It fetches from the leader, so that the right seat gets the blame | That is the uplink that the ledger waits for |

Its shares were also counted toward the time at which a quorum had signed, by which a validator judges its own speed.

## Options

| | |
| --- | --- |
| A new engine that only copies payloads and certificates | It would need neither engine's help. But its log would not be a validator's, so it could not take a seat, or be recovered from, without a conversion. Not built |
| The leader pushes each block, as to a follower | About 100 ms less lag. It costs the leader's uplink a further copy for each observer, and the engines would need a second list of recipients. Not built |
| **A guest whose questions are answered, and who is otherwise not heard** | Chosen. Each engine and the block path have one test for it, and all the code that follows a ledger is the newcomer's |

The leader does push certificates, which are about 300 bytes. Otherwise an observer asks every seat for them after each patience.

A rotation makes an observer a newcomer, and it is heard from that block on. An engine says that it has caught up once and for good, which was true
enough of a newcomer that had just started. An observer may have been paused since, so a newcomer now also waits until it is within 128 blocks.

All observers together get one seat's budget. One account for them all would have let a liar starve the honest ones, so each gets an equal part.

## Reading from one

A statement proves itself, so the observer is only the first source that is tried. History does not, since a proof cannot show that nothing was left out.

| | |
| --- | --- |
| The observer is one of the f + 1 witnesses | Then it counts toward something, and f liars with one observer hide an entry. Rejected |
| **The observer sends, and f + 1 validators count** | The default. The guarantee is unchanged, and validators make no proofs and send no entries. They still read those blocks |
| The observer's word alone | An option, for an observer of one's own. It is the only way to read what the validators have pruned |

The first idea was to configure a client with the observer's public file. But a permit is good at any validator, so an observer that had been
removed could have gone on reading a member's history with the permits that the member kept sending it. The client now takes only a name, and asks
the validators every minute who has it.

## Tests

The simulator gives each ledger up to four observers, which lie, sit 150 ms away, lose power or their disks, take seats and are removed. None of that
counts as a fault, so the ledger is still held to the times of a calm one.
Of 860 seeds, 859 passed. In the other, a ledger with two lying seats passed over an honest leader for 30 ms at a handover, which is like
[a bug that needs no observer](bugs/two-rotations-depose-honest-leader.md).

On real processes, six ledgers of four seats took 150 deals a second on four shared cores, on both engines. Four of their observers were killed, paused through a
rotation, cut off, wiped, and restarted as liars, and each ended with the validators' state. In one run deals slowed to a p50 of 6 s just after the
wiped observers came back. That did not happen again in three more such wipes, at 314 to 359 ms, or under five kinds of lie, at 292 to 317 ms. The machine was shared
and overloaded, which is the likely cause, but that was not shown.
