# The TypeScript SDK

## Pinning a key in Node.js

Validators have self-signed certificates. With `rejectUnauthorized: false`, which those need, Node.js does not call
`checkServerIdentity`, so the usual place for a pin is no use. The SDK makes the TLS connection itself, compares the key,
and only then hands the socket to HTTP/2. A test gives each validator its neighbour's address, and sees that the call
never arrives.

## The worst gap: checking certificates

The first version checked every signature with `@noble/curves`, since it has ZIP-215, the ledgers' rule. `npm run timings`
showed that this was most of the client's work. The two runs were on a busy machine, 25 minutes apart.

| | first | now |
| --- | --- | --- |
| an Ed25519 receipt | 10.1 ms | 0.9 ms |
| CPU for one small call | 20.2 ms | 5.5 ms |
| history of 10,066 entries | 1,495 ms | 611 ms |
| a BLS receipt | 41 ms | 30 ms |

- OpenSSL now tries each Ed25519 signature first. It cannot be the only judge: a lying validator can make a share that
  ZIP-215 accepts and OpenSSL does not, and would then spoil every certificate that it is part of. A test makes one.
- History comes from seven validators, and each page was checked in full. A proof is now skipped if another validator has
  proved the same place.
- BLS keys are decoded once. What is left is a pairing in JavaScript. No native or WebAssembly library was tried.

Found by reading, not by a test: a page of history can hold thousands of blocks, and checking their BLS certificates in
one go would have outlasted the wait for the other pages, so that no round ever finished. The check now yields after each.

## Simpler than the Go SDK

It does not follow the leader, judge who was to blame for a delay, or size its window by what validators say. One Node.js
process made about 2,700 calls a second, so a fixed window and a move to the next validator were judged enough.
