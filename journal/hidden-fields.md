# Nothing hides in a signed message

## The problem

A signature covers bytes, and a person approves what a decoder made of them. Protobuf decoders pass over a great deal:
unknown fields, a known field under another wire type, all but the last of a repeated scalar, the upper bits of a
varint. Format 1 looked for unknown fields at the top level only. A review put 262 KB inside a rotation's newcomer.
`approve` showed nothing, the bytes went into the handover's header, and no validator could rejoin. With nine bytes
under the wrong wire type, Go kept an unknown field while TypeScript, which does not look at the wire type of a known
field, read another address. Envelopes were not checked at all, so anyone could pad a signed call and fill its signer's queue.

## Options

| option | refuses | cost |
| --- | --- | --- |
| look for unknown fields at every depth, after decoding | not doubled fields, oneofs or spare bits; in TypeScript, not wrong wire types | not built |
| accept only bytes that re-encode to themselves | everything | not built: it also refuses honest encoders that write a zero or use another order, and `api.md` had promised that no canonical encoding is needed |
| **walk the bytes beside the schema** | everything but order and written zeros | `BenchmarkParseCall` went from 2.4 to 3.2 µs, in one run of each on a busy machine |

The walk is `untrusted.Exact` in Go and `scan.ts` in TypeScript. What it allows is at most a few bytes for each field, in
a body that only its signers can change. An envelope is different, because nobody signs it and the pool tells requests
apart by their bytes. So its fields must also be in order, as protobuf libraries write them. A liar can still make copies
by reordering a decree's approvals or negating a P-256 signature, but cannot make one larger.

TypeScript runs the same walk, less strictly, over every reply before it is decoded, and counts the parts. That is also
what bounds a reply of empty elements. The walk has to check wire types there too, or it and the decoder would read
different messages.

Known fields can hide things as well. `approve` did not show BLS keys or a peer's scheme, and showed an ordinary role by
saying nothing. `TestEveryFieldOfAChangeIsShown` now varies every field that the schema has, so a new one fails until it is shown.

## Smaller decisions

- **A member's role.** The ledger could keep the role when a key changes, but an offline approver would then not see
  the result. So `propose` writes the present role into the proposal. It takes that from three validators that agree,
  because one liar could otherwise promote a member, or hide one from a removal.
- **Loaded tables.** The store finds a damaged manifest by a chain of marker keys, and a snapshot's tables were outside
  it. A marker written in a batch would not help, since Pebble replays its log over whatever tables are left. The marker
  is ingested as a last table instead.
- **Zero.** On the wire, a limit of zero means the default. So `--trees 0` and `--id-retention 1ns` asked for something
  else than they said. Flags and plans now share types that refuse a written zero and a fraction of a millisecond.
- **Arguments in TypeScript.** The encoder lists what it accepts, and refuses the rest by its path. A list of bad types
  would always lack one. An `undefined` property is still left out, because that is how optional fields are written.

## Why the earlier tests missed these

| kind | why |
| --- | --- |
| hidden fields | The one test set an unknown field at the top level, where the check was. The fuzzer asked only that no signature stands for other bytes, and hidden bytes are properly signed. Both languages were fed only what Go's encoder wrote |
| swarms in TypeScript | Go's guard had a test, and the SDK was tested only against validators that send well-formed replies |
| a lost role, a replaced key in `genesis check` | The test of re-keying used an ordinary member who was not a founder |
| folders that were not synced | Tests kill processes, which loses nothing that the kernel has |
| loaded tables | The test of flipped bits filled the store by commits, never from a snapshot |
| silent changes to input | Tests gave values that a careful user would, and checked that bad ones fail. None compared what was signed with what was typed |
