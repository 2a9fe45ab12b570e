# Certificates: five of seven, in two schemes

## The problem

A ledger believes another only on the word of five of its seven validators, and promise 1 asks which five. The design
study calculated 117 to 232 cores for a signature on each of 12,000 results a second, so validators sign block headers,
and a result is a Merkle leaf under one. That leaves the cost of a block: each validator signs one share, checks its own
ledger's certificate, and checks one for each peer that delivers to it.

## Options

| option | finding |
| --- | --- |
| a group key from a DKG | not built. The design study found it no faster, and it names no signer |
| BLS12-381, shares added up, with a bitmap of signers | built; the design's choice |
| five Ed25519 signatures end to end, with the same bitmap | built, to measure beside it |

`go test ./internal/protocol/certify -run - -bench . -cpu 1`, on one core of a busy 32-core AMD EPYC:

| | BLS | Ed25519 |
| --- | --- | --- |
| sign a share | 204 µs | 13 µs |
| check one certificate | 1,230 µs | 108 µs |
| check five at once | 3,560 µs | 415 µs |
| size of the signature | 48 bytes | 320 bytes |

The design study expected BLS to cost all 42 validators 4.6 cores at 25 blocks a second. In the first profile of the
whole system (3,000 deals a second, the Simplex engine, 22.6 cores in use) checking BLS certificates was 46% of the
validators' CPU: 19% for their own ledger's and most of the rest for their peers'. With that engine blocks come more
often than the study assumed, and the cost is for each block.

## The decision

Ed25519 is the default. With seven validators, aggregation saves 272 bytes on a block of many kilobytes, and costs
eleven times the CPU. It also spares a client in another language a pairing library. BLS stays as a tested choice for
each ledger, for those who keep many receipts; a validator set names its scheme, and every validator has both keys.

## Details that mattered

- **Shares are not checked one by one.** Five are joined and checked once. If that fails each is checked, and the
  culprit is remembered, so that its later shares are checked alone and only when needed. Two seats that always send bad
  shares then cost three checks a block, which a test pins.
- **A verdict is remembered under the signature's bytes**, not under the header. Remembering "this header is certified"
  would let one validator accept a delivery with a broken signature that another, with an empty cache, passes over.
- **blst's own batch functions start goroutines on every call**, and yield after each item. We drive its pairing
  context directly.
- **A proof of possession also signs the node key**, so one validator cannot present another's BLS key and proof.
- **A Merkle leaf's hash covers the salt's length**, or bytes could be moved from the leaf to the salt. An odd node is
  paired with zeros, not promoted, so a path proves the index, and an index can serve as a cursor.
