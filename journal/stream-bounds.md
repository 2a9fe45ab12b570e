# What another ledger or a leader can make a stream carry

## Deliveries that fit no block

A follower that holds a checked delivery blames the leader until a block has it. So whatever a carrier accepts must fit in a block, or one
message unseats every leader in turn. Batches and headers were bounded, but handovers and the leaf of the head were not.

Looking for the rest of the kind found two more, and each has a case in `oversized_test.go`:

- Many handovers, each within its limit, could arrive before the first check and be kept together. A delivery now takes four at most.
- Sixteen thousand empty batches pass the door inside a padded message. The padding is dropped, and the leader's whole payload is then too
  dense to decode. An empty batch is now refused.

The opposite fault is a bound that a sound sender can pass. Format 1 did not count signers towards a batch, and delivered up to 3 MiB, where
format 2 took 1.25 MiB. Raising the limit for all would let a faulty ledger make everyone decode more. Ignoring every large batch would
silently drop a sound one if our own count were ever wrong, which splits a tree. So the larger limit is only for a batch that begins as one of
format 1, and it is consumed without being decoded. A batch over 3 MiB had ended its stream under 84d74fa already, and still does.

The tests had tried each bound that existed, and nothing listed the parts that had none.

## Calls in a third ledger's name

A caller names the root of its tree, and the callee sends its votes and failures there. A faulty ledger could thus turn its own traffic into
backlog between two healthy ones. Refusing such calls when they arrive is not enough, because what is queued already can fill the window by
itself. So the check is made when a segment runs and when it fails. It is the rule that results had: a heavy source may fill half of a
window. Past that, the refusal goes back to the caller, whose own stream then fills.

The given test used failures only. With the check in the failure path alone it passed, and a flood of votes still got through.

## Stamps

A faulty ledger can keep a healthy one's horizon a second ahead of that ledger's time. Batches from there then wait at a third ledger for as long
as the two healthy clocks differ. No slack removes this, since each receiver applies the same rule, and clipping a stamp that is passed on would
make leases depend on clocks. It is bounded by the clocks' difference, and the manual says so. Expulsion now ends it. An expelled ledger's stamp
counts only in a batch that commits a tree here, which it can do only once for each tree that is in doubt.

## Dry runs

A dry run uses up no id, so a leader could order one again without limit, be credited with fresh work, and fill its submitter's history.

| option | why not |
| --- | --- |
| never run one twice | A draft that everyone has signed is run again for a fresh answer, by people who cannot sign another attempt |
| let followers recognise repeats | They remember only some seconds of requests, and history is the ledger's |
| a count for each dry run | A program that polls with one draft would stop working, and a leader holds many dry runs |

The ledger notes each signed attempt until it expires. A rerun still runs, but is marked as repeated, and each submitter's reruns are rationed.
A lying leader can use up that ration, which denies only other reruns.

The pool told calls apart by their bytes without the nonce, but an encoder may also write out empty fields, so one signature made many calls.
The pool now cuts off everything after the signatures that is well formed.

## Who may fill a window, at 314880b

A stream's **window** is how many of its bytes may be unacknowledged. Past that, new calls over it are refused as `overloaded`. A member whose work
is heavy may fill only half of the window. Results are held to the same marks: a method that another ledger has called waits for its turn until
the stream back has room. The reports of a debit that waits for other branches may fill three quarters, and past that its tree is
refused. A heavy ledger can also put load on a stream that is not its own, by making calls in the name of a
third ledger, to which the votes and failures then go. Those may fill only half of the window too. Past that, its calls are refused, and the
refusals go back to it.

A stream that is far past its window is **jammed**, and its peer is then treated as missing. So a ledger that never
acknowledges cannot make another keep more and more. A jammed stream takes no aborts, votes, notices or failures, and only one acknowledgement for
each that comes back. When the jam ends, the ledger gives the acknowledgement that it owes, and says whether it has withheld anything else. If so,
the peer fails the undecided trees that need that ledger, as `unavailable`, and asks it for the decisions of its trees. So no hold waits for a lost message.
