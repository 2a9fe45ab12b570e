import assert from "node:assert/strict";
import { test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import { hasMark, markOf, parseCursor, positionOf } from "../src/cursor.js";
import { CertificateSchema, HeaderSchema, LeafSchema, ProofSchema } from "../src/gen/calltree/v1/block_pb.js";
import { CertifiedStatement } from "../src/statement.js";

test("a certified inbox may be full of drafts that nobody has signed", () => {
  const unsigned = Array.from({ length: 16 }, () => ({}));
  const drafts = Array.from({ length: 600 }, () => ({ signatures: unsigned, rehearsal: unsigned }));
  const leaf = toBinary(LeafSchema, create(LeafSchema, { statement: { case: "answer", value: { inbox: { drafts } } } }));
  const block = { header: create(HeaderSchema), certificate: create(CertificateSchema), handovers: [], signedBy: [] };
  const statement = new CertifiedStatement(block, create(ProofSchema, { leaf }));
  assert.equal(statement.leaf.case === "answer" && statement.leaf.value.inbox?.drafts.length, 600);
});

test("empty blocks of two histories have different marks", () => {
  const empty = (state: number) => create(HeaderSchema, { leafRoot: new Uint8Array(32), stateDigest: Buffer.alloc(32, state) });
  const [place, mark] = parseCursor(`7.2147483647.${markOf(empty(1))}`);
  assert.deepEqual(positionOf(place), { height: 7n, index: 2 ** 31 - 1 });
  assert.ok(hasMark(empty(1), mark));
  assert.ok(!hasMark(empty(2), mark));
  assert.ok(hasMark(empty(2), new Uint8Array(8)));
});
