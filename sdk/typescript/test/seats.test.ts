import assert from "node:assert/strict";
import { test } from "node:test";
import { clone, create, toBinary, toJsonString } from "@bufbuild/protobuf";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { digest } from "../src/digest.js";
import { CertificateSchema, HeaderSchema } from "../src/gen/calltree/v1/block_pb.js";
import { Scheme, type Validator, ValidatorSchema, ValidatorSetSchema } from "../src/gen/calltree/v1/consortium_pb.js";
import { CheckpointSchema } from "../src/gen/calltree/v1/receipt_pb.js";
import { Trust } from "../src/index.js";

function seat(name: string) {
  const bls = bls12_381.shortSignatures;
  const [node, pair] = [ed25519.keygen(), bls.keygen()];
  const [nodeKey, blsKey] = [node.publicKey, pair.publicKey.toBytes()];
  const possessed = bls.hash(Buffer.concat([blsKey, nodeKey]), "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_");
  const blsPossession = bls.sign(possessed, pair.secretKey).toBytes();
  return { secret: node.secretKey, validator: create(ValidatorSchema, { name, nodeKey, blsKey, blsPossession }) };
}

test("a handover is refused unless its newcomers are sound", () => {
  const [consortium, ledger] = [new Uint8Array(32), "cash"];
  const seats = Array.from({ length: 7 }, (_, n) => seat(`v${n}`));
  const first = create(ValidatorSetSchema, { ledger, scheme: Scheme.ED25519, validators: seats.map((s) => s.validator) });
  const handOver = (newcomer: Validator) => {
    const next = { ...clone(ValidatorSetSchema, first), epoch: 1n, validators: [newcomer, ...first.validators.slice(1)] };
    const header = toBinary(HeaderSchema, create(HeaderSchema, { version: 2, consortium, ledger, next }));
    const signature = Buffer.concat(seats.slice(0, 5).map(({ secret }) => ed25519.sign(digest("header", header), secret)));
    const handovers = [create(CertificateSchema, { header, signers: 0b11111, signature })];
    const checkpoint = create(CheckpointSchema, { version: 2, consortium, ledgers: [{ first, handovers }] });
    return Trust.fromCheckpoint(toJsonString(CheckpointSchema, checkpoint));
  };
  const [{ validator: good }, { validator: other }] = [seat("new"), seat("other")];
  assert.equal(handOver(good).validators(ledger).epoch, 1n);
  const flaws: [Partial<Validator>, RegExp][] = [
    [{ blsKey: other.blsKey }, /proof of possession/],
    [{ blsKey: bls12_381.G2.Point.ZERO.toBytes() }, /seat 0/],
    [{ nodeKey: ed25519.Point.ZERO.toBytes() }, /small order/],
    [{ name: "v1" }, /share a name/],
    [{ name: "" }, /letters/],
  ];
  for (const [flaw, message] of flaws) assert.throws(() => handOver({ ...good, ...flaw }), { message });
});
