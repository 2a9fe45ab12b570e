# Reviewing the faster ledger

The ledger, its decoders and its cryptography were made faster in many small steps, and gained a second key for members. This records what a
review of those steps found, and what it tried without finding anything.

## A halt at the switch from format 1

When a participant says that it does not accept a signer's key, the root now looks at the tree's fingerprints to see whether that key is being replaced. A tree of
format 1 has none. Such trees are given up at the first sweep, but a block takes its deliveries before it sweeps, and one block can go from format 1 to format 3.
A faulty participant that sent this one failure for that block made every validator of the root panic, and again at each replay.

The tests missed it because the simulator's faulty ledger never meets a tree of format 1, and the released folders hold only honest traffic.
Giving converted trees empty fingerprints would have changed the state that format 2 certified, so the one function that reads them checks their length.
New code that reads a field of a tree must remember that one of format 1 lacks it for one block.

## A map in a dense message

Making a dense message's lists beforehand took a map's entries for a single message, and panicked. No message from a peer has a map, so nobody could reach this.
It was found by comparing the decoder with the library's on every message of the project, where the test had five kinds. Nothing else differed.

## The same verdict with and without lanes

We worked through the bounds, and found them to hold with room to spare.

| part | why it cannot disagree with the library |
| --- | --- |
| Ed25519 limbs | A folded limb is below 2⁶⁰, so carries stay below 2¹⁵ and every factor within 52 bits |
| Ed25519 verdicts | The tables only confirm, and only the exact equation with a canonical R and s. That implies the library's, which clears the cofactor |
| BLS limbs | Twelve products and a reduction add fewer than 256 terms of 52 bits to a signed limb. The most that is subtracted is 108p, from 128p |
| BLS points | The curve's order is odd, so the formulas have no special case. The subgroup test is an endomorphism of degree r, whose kernel is therefore G1 |
| scratch memory | Each call takes its own from a pool, and no unused lane is ever read into a result |

Two new tests draw crooked batches on four goroutines: keys and R of small and mixed order, encodings that are not canonical, claims that double or cancel, and
coordinates with full or empty limbs. One long run, of about 570,000 Ed25519 claims and 57,000 BLS claims on each path, gave the libraries' verdicts every time.
This is testing and reasoning, and not a proof of the assembly.

## What still points into a payload

The testbed wipes each payload, which shows only a borrowed byte that later changes a result. So we once walked the whole ledger after each block of its tests,
and looked for any pointer into the payload. Only the last span and the last fault were found. Both are overwritten before they are read, and each keeps at most one payload.

## The search for cost

Its set-up blocks had stopped being judged when the running total was added. They are judged alone again, as before, and are left out only of that total.
