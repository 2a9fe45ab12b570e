# Certificates: five of seven, in one signature

## The problem

A ledger believes another only on the word of five of its seven validators, and promise 1 asks which five. A signature
on each of 12,000 results a second would take 117 to 232 cores, so validators sign block headers, and a result is a
Merkle leaf under one. That leaves the cost of a block: each validator signs one share, checks its own ledger's
certificate, and checks one for each peer that delivers to it, which is about six in all.

The first version checked BLS with blst. That took 46% of the validators' CPU at 3,000 deals a second, so up to 84d74fa
the default was five Ed25519 signatures end to end. But Harbourline asked for a threshold signature, and blst made every
client need a C compiler. BLS is now the default, and Ed25519 is a choice for each ledger.

## Options

| option | finding |
| --- | --- |
| BLS12-381 shares added up, with a bitmap of signers | chosen: 48 bytes that name their five signers |
| five Ed25519 signatures, with the same bitmap | kept as a choice: 320 bytes, for a quarter of the CPU |
| a group key from a DKG | not built. It checks no faster, and names no signer |
| a Schnorr multisignature | not built. One liar can spoil a session, and a restored memory image can leak the key |
| three of the seven check each foreign certificate | unsafe: four who did not check and one liar make a quorum |

## What it costs

All times are microseconds on one core of an AMD EPYC whose other cores were busy. They are medians of seven runs, with
the old and new code alternating. The best runs were about a fifth quicker. The new column is
`go test ./internal/protocol/certify/bls -run - -bench . -cpu 1`, which leaves out the verifier's memory of verdicts.

| | blst, as at 84d74fa | now | Ed25519 |
| --- | --- | --- | --- |
| one certificate | 1,480 | 990 | 170 |
| six, of six ledgers, in one call | 3,990 | 2,540 | 700 |
| the same, one of them false | 12,900, by adding the rows above | 5,090 | |
| the same, all of them false | 12,900 likewise | 7,410 | |
| twenty by the same signers, as a reader of history checks them | 11,100 | 4,070 | 1,990 |
| sign a share | 200 | 220, with the hash that the check then reuses | 18 |
| add five shares | | 100 | |

## The roofline

Nearly all the work is multiplication in a field of 381 bits, which took 43 ns there, in the library's assembly. The
counts are from the formulas, and the times are of each step alone.

| step | multiplications | at 43 ns | measured |
| --- | --- | --- | --- |
| **for each call:** the final exponentiation | about 7,000 | 300 | 390 |
| the loop's 63 squarings, and the 68 lines of the generator | 4,600 | 200 | 260 |
| **for each group of signers:** its 68 lines | 2,300 | 100 | 125 |
| **for each certificate:** the hash, which is two square roots | 1,050 | 45 | 58 |
| decompression, which is one | 460 | 20 | 18 |
| the subgroup check, which is 126 doublings | 1,050 | 45 | 47 |
| the weights of its two points | 750 | 32 | about 40 |

Six certificates thus have a floor of about 1,900, and take 2,540. The difference is mostly additions and calls in the
tower of extension fields. Going below that floor takes vector assembly for the field. We ruled that out, and
[later wrote it](cost-of-a-block.md). This page's figures are for processors without it.

The fixed part of a call is 650, and a further certificate adds about 290. So **callers matter more than arithmetic**: six
checked as they arrive cost 5,900, and six in one call cost 2,540.

## What each change gains by itself

Each row times one step both ways, and gives the gain on a batch of six.

| change | without | with | gain |
| --- | --- | --- | --- |
| one loop and one final exponentiation for the batch | 6 × 990 | 2,540 | 3,400 |
| lines precomputed for each quorum | 2,110 for seven pairs | 1,570 in the library's loop | 540 |
| our own loop over those lines. The library's overwrites them, so it needs a copy of 24 KiB for each pair | 1,570 | 1,390 | 180 |
| the hash's cofactor is folded into the generator, once | 28 a hash | 0 | 170 |
| the map to the curve does not divide, uses an addition chain, and applies the isogeny once | 93 a hash | 58 | 210 |
| 64-bit weights in 32 doublings, through the cube root of one | 41 a point | 25 | 160 |
| a header is hashed once, for its share and its certificate | 197 + 58 | 162 + 58 | 35 |
| certificates by the same signers share a pairing | 125 each | 0 | none here, and 2,400 on the twenty |
| a false one is sought by halves, and half of the ratios come from a division | 2,540 + 6 × 990 | 5,090 | 3,400 when one is false |

Preparing a quorum takes 190, which is twice what its lines then save on one check. A verifier keeps the last 1,024 quorums,
at up to 17 KiB each, so it holds at most 17 MiB however many ledgers there are. Six ledgers have 126 quorums of five. A
validator that heard from many more than 48 ledgers, each using all of its 21, would mostly miss, and pay more for each
certificate than with no lines at all.

## Why the verdicts are the same

Validators must never disagree about a certificate, whatever batch each one put it in, and those of format 1 must
verify as before. `bls_test.go` compares our verdicts with blst's, alone and in random batches: every combination of
flags, unreduced coordinates, infinity, points outside either subgroup, keys that cancel, and errors that cancel.

- **The cofactor.** The reduced ate pairing is linear in its first argument over the whole curve, and its values have
  an order that is prime to the cofactor. So e(h·Q, K) = e(Q, K)^h, and dividing the generator by h gives an equivalent equation.
- **The subgroup check cannot be shared.** For the same reason, the pairing accepts a signature plus a point of order 3,
  which blst refuses. A check of the weighted sum would miss that one time in three. Shares are spared the check when
  they are added, since only their sum is relied on.
- **Weights** come from the system's generator after the batch is fixed. A false claim passes a product with a chance of 2⁻⁶⁴.
- **A verdict is remembered under the signature's bytes**, not under the header. Remembering "this header is certified"
  would let one validator accept a delivery with a broken signature that another, with an empty cache, passes over.
- **gnark-crypto does not promise constant time**, so it never sees a secret. `blskey` multiplies the hash by the key
  in blst, and is the only package that needs cgo.

## What did not pay

- Sharing the hash with the signer gains little, since the signer must still clear the cofactor and hand the point over.
- Weighting a failed batch again by each claim's index would find a single false one in one more product, not two or
  three. It was not built, since a liar would simply send two, and then it only adds a product.
- Multiplying two lines together before they meet the accumulator takes 20 multiplications in the quadratic field, which
  is what two sparse products take.
- The library's batch routines, like blst's, start goroutines on every call. None of them is used.

## Shares

Five shares are joined and checked once. If that fails they are checked as a batch, and the culprit is remembered, so
that its later shares are checked alone and only when needed. Two seats that always send bad shares then cost three
checks a block, which a test pins. A proof of possession also signs the node key, so one validator cannot present
another's BLS key and proof.

## Leaves

A Merkle leaf's hash covers the salt's length, or bytes could be moved from the leaf to the salt. An odd node is paired
with zeros, not promoted, so a path proves the index, and an index can serve as a cursor.

## Changing a ledger's scheme

A set names its scheme, and a handover names the next set, so clients and peers needed no change. The block that enacts
the proposal ends the epoch, since there is no newcomer to wait for.

The danger is a key that is missing. Every seat has had a proved BLS key since format 1, but under Ed25519 nothing uses
it, so an operator could have lost the file unnoticed. If three had, the new epoch could certify nothing, and could not
even hand back. So the proposal spells out the validators, the ledger demands that they are the present ones, and
`approve` refuses unless its own BLS key is the one named for its seat. Five approvals then mean five who can sign.
