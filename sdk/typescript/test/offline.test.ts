import assert from "node:assert/strict";
import { createHash, generateKeyPairSync } from "node:crypto";
import { chmod, chown, mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { describe, test } from "node:test";
import { fromBinary, fromJsonString, toBinary } from "@bufbuild/protobuf";
import { ed25519, ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { digest } from "../src/digest.js";
import { hex } from "../src/format.js";
import { ExcerptSchema } from "../src/gen/calltree/v1/api_pb.js";
import { GenesisSchema } from "../src/gen/calltree/v1/consortium_pb.js";
import { createSigner, Draft, loadSigner, ProofError, type Terms, Trust } from "../src/index.js";
import { decodeJson, encodeJson } from "../src/json.js";
import { verifies } from "../src/signer.js";
import { bytes, foundingTrust, type ReceiptJson, seededSigner, vectors } from "./vectors.js";

const [alice, bob] = [seededSigner("alice"), seededSigner("bob")];
const terms: Terms = { method: "cash/bank.transfer", args: { amount: 2n ** 63n - 1n }, signers: ["alice", "bob"], id: "d1" };

/** Yields the bytes with a bit changed in each of some places, from the first to the last. */
function* damaged(whole: Uint8Array, places = 12): Generator<Buffer> {
  for (let n = 0; n < places; n++) {
    const copy = Buffer.from(whole);
    const at = Math.round((n * (whole.length - 1)) / (places - 1));
    copy.writeUInt8(copy.readUInt8(at) ^ (1 << (n % 8)), at);
    yield copy;
  }
}

describe("the golden vectors", () => {
  test("a call is encoded, hashed and signed as in Go", async (t) => {
    t.mock.timers.enable({ apis: ["Date"], now: 1.8e12 });
    const trust = foundingTrust();
    assert.deepEqual(trust.consortium, bytes(vectors.consortium));
    const draft = Draft.prepare(trust, { ...terms, expires: new Date(1.8e12), deadlineMs: 5000, contractVersion: 0 });
    assert.equal(draft.digest, hex(bytes(vectors.call.digest)));
    assert.equal(draft.intent, hex(bytes(vectors.call.intent)));
    await draft.sign(bob);
    assert.deepEqual(Buffer.from(await draft.retry(2, alice)), bytes(vectors.call.signedAttempt2));
  });

  test("queries and headers are hashed as in Go", () => {
    for (const purpose of ["query", "header"] as const) {
      assert.deepEqual(digest(purpose, bytes(vectors[purpose].encoded)), bytes(vectors[purpose].digest));
    }
  });
});

for (const [name, receipt] of Object.entries(vectors.receipts)) {
  describe(`the receipt ${name}`, () => {
    const refuses = (change: Partial<ReceiptJson>, trust = foundingTrust()) =>
      assert.throws(() => trust.verify(JSON.stringify({ ...receipt, ...change })), ProofError);

    test("is verified, and written again as it was", () => {
      const statement = foundingTrust().verify(`\ufeff${JSON.stringify(receipt)}\r\n\r\n`);
      assert.deepEqual([statement.outcome?.id, statement.outcome?.status], ["d2", "committed"]);
      assert.equal(statement.epoch, BigInt(receipt.handovers?.length ?? 0));
      assert.equal(statement.signedBy.length, 5);
      assert.deepEqual(JSON.parse(statement.receipt()), receipt);
    });

    test("is refused with any part changed, even once the true one has been seen", () => {
      const trust = foundingTrust();
      trust.verify(JSON.stringify(receipt));
      const { certificate, proof } = receipt;
      for (const part of ["header", "signature"] as const) {
        for (const bad of damaged(bytes(certificate[part]))) {
          refuses({ certificate: { ...certificate, [part]: bad.toString("base64") } }, trust);
        }
      }
      for (const part of ["leaf", "salt", "path"] as const) {
        for (const bad of damaged(bytes(proof[part]))) refuses({ proof: { ...proof, [part]: bad.toString("base64") } }, trust);
      }
      for (const signers of [0, 15, 62, 63, 31 + 128]) refuses({ certificate: { ...certificate, signers } }, trust);
      for (const index of [0, 3, 6]) refuses({ proof: { ...proof, index } }, trust);
      for (const ledger of ["nowhere", receipt.ledger === "fx" ? "cash" : "fx"]) refuses({ ledger }, trust);
      refuses({ proof: undefined }, trust);
      refuses({ certificate: undefined }, trust);
    });

    const [first, second] = receipt.handovers ?? [];
    if (!first || !second) return;

    test("needs every handover, unless a checkpoint has them", () => {
      for (const handovers of [[], [first], [second], [{ ...first, signature: second.signature }, second]])
        refuses({ handovers });
      const trust = foundingTrust();
      trust.verify(JSON.stringify(receipt));
      const newer = Trust.fromCheckpoint(trust.checkpoint());
      assert.equal(newer.verify(JSON.stringify({ ...receipt, handovers: [] })).epoch, 2n);
      assert.equal(newer.verify(JSON.stringify(vectors.renewedReceipts[receipt.ledger === "fx" ? "ed25519" : "bls"])).epoch, 0n);
    });
  });
}

test("a block of an ended epoch is a receipt, but answers no request", () => {
  const [old, newer] = [vectors.renewedReceipts.ed25519, vectors.receipts.ed25519AfterTwoHandovers];
  const { certificate, proof, anchor } = old;
  const excerpt = fromJsonString(ExcerptSchema, JSON.stringify({ certificate, proofs: [proof], anchor }));
  const trust = foundingTrust();
  assert.equal(trust.openFresh(old.ledger, excerpt).length, 1);
  trust.verify(JSON.stringify(newer));
  assert.equal(trust.open(old.ledger, excerpt).length, 1);
  assert.throws(() => trust.openFresh(old.ledger, excerpt), /an epoch that has ended/);
});

test("what is not a receipt, a genesis or a checkpoint is refused with its cause", () => {
  const trust = foundingTrust();
  assert.throws(() => trust.verify("hello"), /not a receipt/);
  assert.throws(() => trust.verify("{}"), /it has no version/);
  assert.throws(() => trust.verify('{"version":3,"novelty":1}'), /has format 3.*upgrade/);
  assert.throws(() => Trust.fromGenesis(Buffer.from("hello")), /not a genesis/);
  assert.throws(() => Trust.fromCheckpoint('{"version":1}'), /names no consortium/);
  const other = Trust.fromGenesis(toBinary(GenesisSchema, { ...fromBinary(GenesisSchema, bytes(vectors.genesis)), name: "x" }));
  assert.throws(() => other.verify(JSON.stringify(vectors.receipts.ed25519)), /another consortium/);
});

test("Ed25519 is verified by ZIP-215, but never under a key of small order", () => {
  const { Point } = ed25519;
  const torsion = Point.fromHex(ED25519_TORSION_SUBGROUP[1] ?? "");
  const { scalar, pointBytes: publicKey } = ed25519.utils.getExtendedPublicKey(bytes(vectors.seeds.alice));
  const message = digest("header");
  const nonce = 12345n;
  const r = Point.BASE.multiply(nonce).add(torsion).toBytes();
  const challenge = bytesToNumberLE(createHash("sha512").update(r).update(publicKey).update(message).digest());
  const signature = Buffer.concat([r, numberToBytesLE((nonce + challenge * scalar) % Point.Fn.ORDER, 32)]);
  assert.ok(verifies({ publicKey, signature }, message));
  assert.ok(!verifies({ publicKey, signature }, digest("call")));
  const anyones = Buffer.concat([Point.ZERO.toBytes(), Buffer.alloc(32)]);
  assert.ok(!verifies({ publicKey: Point.ZERO.toBytes(), signature: anyones }, message));
});

describe("a draft", () => {
  const trust = foundingTrust();

  test("collects signatures of both kinds, and shows exactly what is signed", async () => {
    const draft = Draft.prepare(trust, terms);
    await draft.sign(createSigner("bob", generateKeyPairSync("ec", { namedCurve: "P-256" }).privateKey));
    const passed = Draft.parse(trust, draft.toBytes());
    assert.deepEqual([passed.args, passed.missing, passed.digest], [terms.args, ["alice"], draft.digest]);
    await passed.sign(alice);
    assert.deepEqual(Draft.parse(trust, passed.toBytes()).missing, []);
    await assert.rejects(draft.sign({ ...alice, name: "carol" }), /not one of the call's signers/);
  });

  test("is refused if it was changed after signing", async () => {
    const draft = Draft.prepare(trust, terms);
    await draft.sign(bob);
    const changed = Buffer.from(draft.toBytes());
    changed.write("1", changed.indexOf("9223"));
    assert.throws(() => Draft.parse(trust, changed), /has been changed/);
    for (const file of ["", "hello", "x".repeat(1 << 20)]) {
      assert.throws(() => Draft.parse(trust, Buffer.from(file)), /not a prepared call/);
    }
  });

  test("is not made of bad terms", () => {
    const cases: [Partial<Terms>, RegExp][] = [
      [{ method: "cash.transfer" }, /ledger\/contract\.method/],
      [{ id: "a b" }, /id "a b" must be/],
      [{ signers: [] }, /has 0 signers/],
      [{ signers: ["bob", "bob"] }, /named twice/],
      [{ args: "x".repeat(1 << 16) }, /the limit is 65536/],
      [{ args: { amount: 2 ** 53 } }, /amount .* use a bigint/],
      [{ args: [NaN] }, /NaN/],
      [{ args: () => 1 }, /not JSON/],
      [{ deadlineMs: -1 }, /deadline/],
      [{ expires: new Date(NaN) }, /expiry/],
      [{ expires: new Date(Date.now() + 8 * 24 * 3600_000) }, /seven days/],
    ];
    for (const [change, message] of cases) {
      assert.throws(() => Draft.prepare(trust, { ...terms, ...change }), { kind: "invalid", code: "invalid", message });
    }
  });
});

test("JSON keeps every digit, and every key", () => {
  const text = '{"most":9223372036854775807,"least":-9223372036854775808,"half":0.5,"__proto__":{"text":"<b>é\\n"}}';
  const value = decodeJson(Buffer.from(text));
  assert.deepEqual(Object.values(value ?? {}).slice(0, 3), [2n ** 63n - 1n, -(2n ** 63n), 0.5]);
  assert.equal(Buffer.from(encodeJson(value)).toString(), text);
  const lookalike = { isLosslessNumber: true, value: "1" };
  assert.deepEqual(decodeJson(encodeJson(lookalike)), lookalike);
});

test("a key file must be private, and of a known kind", async (t) => {
  const dir = await mkdtemp(join(tmpdir(), "calltree-keys-"));
  t.after(() => rm(dir, { recursive: true }));
  const load = async (name: string, text: string, mode: number) => {
    await writeFile(join(dir, name), text, { mode });
    return loadSigner("alice", join(dir, name));
  };
  const pem = (namedCurve: string) =>
    generateKeyPairSync("ec", { namedCurve }).privateKey.export({ type: "pkcs8", format: "pem" }).toString();
  assert.equal((await load("windows", `\ufeff${pem("P-256").replaceAll("\n", "\r\n")}`, 0o600)).publicKey.length, 33);
  await assert.rejects(load("open", pem("P-256"), 0o644), /chmod 600/);
  await assert.rejects(load("curve", pem("P-384"), 0o600), /Ed25519 or P-256/);
  await assert.rejects(load("text", "hello", 0o600), /not a private key/);

  const users = 100;
  const group = process.getuid?.() === 0 ? users : (process.getgid?.() ?? users);
  const key = join(dir, "windows");
  for (const path of [dir, key]) await chown(path, -1, group);
  await chmod(key, 0o660);
  await assert.rejects(loadSigner("alice", key), /chmod 600/);
  await chmod(dir, 0o2770);
  await loadSigner("alice", key);
});
