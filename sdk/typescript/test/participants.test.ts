import assert from "node:assert/strict";
import { test } from "node:test";
import { create, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { AcknowledgementSchema } from "../src/gen/calltree/v1/api_pb.js";
import { CertificateSchema, HeaderSchema, LeafSchema, ProofSchema } from "../src/gen/calltree/v1/block_pb.js";
import { OutcomeSchema, Status } from "../src/gen/calltree/v1/call_pb.js";
import { Heard, Participants } from "../src/participants.js";
import { CertifiedStatement } from "../src/statement.js";
import type { Trust } from "../src/trust.js";

const decidedMs = 1_000_000n;
const commit = create(OutcomeSchema, {
  signers: ["alice"],
  id: "deal",
  status: Status.COMMITTED,
  intent: Uint8Array.of(0),
  decidedMs,
});

function stated(statement: MessageInitShape<typeof LeafSchema>["statement"], header: MessageInitShape<typeof HeaderSchema> = {}) {
  const block = { header: create(HeaderSchema, header), certificate: create(CertificateSchema), handovers: [], signedBy: [] };
  return new CertifiedStatement(block, create(ProofSchema, { leaf: toBinary(LeafSchema, create(LeafSchema, { statement })) }));
}

test("a head counts only after the cut that the root has accepted, and not after its rival", () => {
  const [accepted, rival] = [Buffer.alloc(32, 1), Buffer.alloc(32, 2)];
  const stateDigest = Buffer.concat([Buffer.alloc(32), accepted, Uint8Array.of(7)]);
  const head = stated({ case: "streamHead", value: { destination: "home", applied: 10n } }, { cuts: 1, stateDigest });
  const trust = { openFresh: () => [head] } as unknown as Trust;
  const counts = (cut?: Uint8Array) => {
    let applied = false;
    const participants = new Participants(trust, "home", () => (applied = true));
    participants.note(stated({ case: "outcome", value: commit }));
    const streams = [{ ledger: "away", sequence: 10n, cut }];
    participants.note(stated({ case: "awaited", value: { streams, participants: Uint8Array.of(1) } }));
    participants.hear(create(AcknowledgementSchema, { ledger: "away", head: head.proof }));
    return applied;
  };
  assert.deepEqual([counts(accepted), counts(rival), counts()], [true, false, false]);
});

test("what was heard does not override a root that may have taken applied back", () => {
  const after = (ms: bigint) => stated({ case: "outcome", value: commit }, { timeMs: decidedMs + ms });
  const heard = new Heard();
  heard.add(commit, after(0n));
  assert.deepEqual([heard.has(commit, after(100n)), heard.has(commit, after(10_000n))], [true, false]);
});
