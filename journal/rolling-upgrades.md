# Rolling upgrades

## The problem

Formats 2, 3 and 4 each stopped every ledger at once. A hello was accepted only from the same format, and three seats' readings in a new domain raised the ledger's format, so
a restart was itself the switch. With 40 institutions that was 210 operators' steps in one window. The new binary had to run beside 397c831 as it is, which nobody can change.

## What 397c831 does with what it does not know

All the design follows from this, so we read it first.

| where | an unknown field is |
| --- | --- |
| hellos, payloads, a peer's header and stream head inside a delivery | dropped |
| batches | dropped, but the batch is irregular and its decoding is metered at 16 times its size |
| calls, queries, proposals, genesis files | refused; in a block, the request counts as a forgery |
| headers and leaves in a client, and handovers anywhere | refused |
| other messages between validators | refused |

## Decisions

**How a peer learns a ledger's format.** It must be certified, since it decides what goes into batches.

| option | why not |
| --- | --- |
| a field of the header | This was our first guess, because `stream.prove` drops unknown fields. But `certify.ParseHeader` is exact, so every old client, and every old peer at a handover, would have stopped |
| a field of the stream's head | Our second guess. Heads go on to clients as acknowledgements, and leaves are exact there too |
| a field of a batch, or a batch of another version | It reaches ledgers of format 4, which forget it, so it needs a handshake and state for sending it again |
| the hello | It is one validator's word, and differs between replicas |
| **one more byte of `state_digest`** | Chosen. Old programs treat those bytes as opaque, and their length already varied. It is odd, but it adds no field, and any header tells its format |

A ledger probes its peers when it switches. The probe's header tells them, and their acknowledgement's header tells it. The highest format seen is kept, since a carrier may
deliver a later batch under an earlier certificate.

**Which format a new ledger begins in.** Letting the first block's readings decide, as before, makes the answer depend on which binaries happen to start first, and a genesis of
397c831 must replay in format 4. So the ledger's genesis says. The price is that old programs cannot read such a file, and `format = 4` in the plan is for that case.
Marking it with a made-up contract would have let them read it, and would have shown in every list of contracts.

**The proposal.** The old binary takes it for a forgery, and then leaves the mark of passed checks off that block's header. A lying leader can put one in any block, with a single
approval. So in the new binary such a block never has the mark, does not count as having inputs, and a proposal that fails has no answer and uses no number. Without any one of
those, one liar could make the two releases sign different headers. The reason for a refusal therefore comes from the API, and is not certified.

**Not stranding a seat.** Whether a seat runs the new binary is not in the ledger's state, and cannot be put there while old validators compute that state.

| option | |
| --- | --- |
| all seats must approve | One dead or lying seat has a veto, and an approval does not show what is running |
| a second signature on each reading, shown in the switching block | It is the only certified proof, but old peers refuse the field, so every pulse and share needs two forms |
| **hellos, checked by the API and by the leader** | Chosen, with `--without` for seats that are known to be gone |

A lying leader can ignore that check, so safety rests on `approve`, which asks the approver's own validator for its release. Five approvals then mean three honest validators on the new
binary, and the other four cannot certify the block as the old one would. What remains is operators who go back after approving. We expected a validator that is left behind
to need an empty disk. It stops at the switching block, whose header it cannot match, and on both engines it caught up from its own data once it was upgraded.

**Readings** keep the domain of format 4 for good. With a new one, the readings on their way at the switch would have looked forged, and their senders would have been shunned.

**Payloads in flight.** A payload of format 4 that ran after the switch would let a leader hide new fields of a batch from the ledger, so it is skipped. A leader proposes nothing
behind a payload that may switch, which costs one ordering delay and loses no block.

**Hiding new fields.** Formats 2 and 3 have lists of their highest field numbers, kept by hand. Format 4 has the field numbers of 397c831, taken once from its descriptors, and whatever is
not among them is hidden or refused. So a new field needs no thought, and a message that has not grown is not read twice.

## Evidence

- 424 logs of 397c831's own tests and simulator replay to the same headers and the same checkpoints. In four of them, liars send every field number up to 63 in every kind of input.
- Both simulators have worlds in which ledgers begin in either format and switch at random, and check that nothing new reaches format 4. They run only this release's code;
  the logs and the real processes are what tie it to the old one.
- `tools/upgrade.sh` restarts 42 real validators under load. On four crowded cores at 50 deals a second, with three ledgers on each engine, no deal was refused and the audit passed.
  With a ledger's restarts 5 s apart, the longest gap between applied deals was 1.03 s, where some ledgers get only seven deals a second. With restarts back to back it was 3.2 s.
  Neither is a figure, since the machine had more runnable threads than cores.
- Two ledgers on four cores paid each other through the old command line while one restarted a seat every 2 s and then switched. No call failed. The slowest took 565 ms on
  CometBFT and 386 ms on Simplex. Restarts from the old binary to itself gave 467 ms and 248 ms. Each is one run.
- The whole-validator simulator found one thing that we had not foreseen. A leader that has offered its inputs again forgets that the switch is on its way, and its next block is skipped.
  A new leader would do the same, and it costs one block, so the simulator's rule against skipped blocks now allows for a payload of the format that has just ended.

## Pauses on CometBFT

At 83e0fe2f, on a quiet machine of 32 cores, three runs of `tools/upgrade.sh 3000 80s` gave these. Nothing was refused, and every audit passed.

| engine | the longest pause, in ms | p99 |
| --- | --- | --- |
| Simplex | 96, 131, 114 | 246, 260, 281 ms |
| CometBFT | 3,669 (after `upgrade title 0`), 2,799 (`upgrade insurance 2`), 2,499 (`upgrade pool 4`) | 6.5, 6.1, 5.4 s |

With no restarts, CometBFT at 397c831 had a p99 of 0.37 to 0.44 s there.

Our first guess was that the workload did not wait. It does: a ledger's next restart waits until the last validator is ready and signs. The cause has three parts.

1. **Followers waited for a leader whose link had broken.** They complained, but a complaint only made them vote against its next proposal. So the ledger stood until the
   leader had started, replayed its log and proposed, or for the timeout of 600 ms and four slacks. Replay grows with the load.
2. **The restarts chase the leader.** The lead passes to the next seat, which is the next to be restarted. The logs of `cash` show eight changes of leader in nine restarts.
   Operators who go in order would do the same. Simplex gives the lead back to seat 0.
3. **The pauses add up.** A deal needs three to five ledgers, and in a run of 80 s some ledger restarts a validator every third of a second. In the workload's usual eight minutes it is every 2 s.

| option | |
| --- | --- |
| **no wait for a leader whose link has broken** | Chosen. It was so already for later rounds. A timer that is running cannot be shortened, so the instance is replaced, once. By itself it does little for this upgrade: a round ends with five votes, so two old followers hold it up |
| **a restarted leader proposes an empty block before it replays** | Chosen. Old followers have complained, so they vote against it at once. The pause is then the time to start and link, whatever the load |
| a leader hands over when it is told to stop | The one that stops is the old binary |
| a shorter timeout | The ones that wait are the old binary too |
| the runbook restarts the leader last | It would leave one change of leader, among new followers. But operators restart when they like, and it would make the workload easier and not the product better |

One ledger on four cores took eight callers' slow calls, about 25 a second, while its seats were restarted in the workload's order about 2 s apart. Over three alternating runs, the longest
gap between answers after each of the 24 restarts of a leader had a median of 428 ms and a worst of 589 ms before, and 313 and 405 ms with both changes. A follower's restart gave 72 to 88 ms.
The machine was crowded, so these are no figures, and replay was too short there to reach the timeout. We did not time the two changes apart. One run each of all 42 validators on those
cores, at 100 deals a second, gave 1.1 s before and 1.9 s after. The second shared its cores with a compiler, and its worst pause came after the last restart.

While two followers run 397c831, a leader that stays down for longer than the timeout still costs that timeout.

After the change to CometBFT's leader, three runs of `tools/upgrade.sh 3000 100s` at 5ae7ed1d had longest pauses of 678, 689 and 669 ms, and a p99 of 950, 870 and 938 ms.
Those runs were a quarter longer than the 80 s ones that missed, so their restarts were that much further apart. We did not separate the two effects.
