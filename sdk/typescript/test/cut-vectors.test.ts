import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { fromJson, type JsonValue } from "@bufbuild/protobuf";
import { SuccessionSchema } from "../src/gen/calltree/v1/receipt_pb.js";
import { BeyondCutError, ProofError, Trust, UnacceptedError, UnanchoredError } from "../src/index.js";
import { inRepository } from "./devnet.js";

interface Vector {
  name: string;
  checkpoint: JsonValue;
  cut: JsonValue;
  receipts: { receipt: JsonValue; before: string; after: string }[];
}

function verdictOf(trust: Trust, receipt: JsonValue): string {
  try {
    trust.verify(JSON.stringify(receipt));
    return "good";
  } catch (error) {
    assert.ok(error instanceof ProofError);
    if (error instanceof BeyondCutError) return "beyond";
    if (error instanceof UnanchoredError) return "unanchored";
    return error instanceof UnacceptedError ? "unaccepted" : "false";
  }
}

const vectors = JSON.parse(readFileSync(inRepository("receipt/testdata/cuts.json"), "utf8")) as Vector[];

for (const { name, checkpoint, cut, receipts } of vectors) {
  test(`receipts get the same verdicts as in Go when ${name}`, () => {
    const trust = Trust.fromCheckpoint(JSON.stringify(checkpoint));
    assert.throws(() => trust.follow("cash", fromJson(SuccessionSchema, cut).handovers), UnacceptedError);
    for (const { receipt, before } of receipts) assert.equal(verdictOf(trust, receipt), before);
    trust.accept(JSON.stringify(cut));
    for (const { receipt, after } of receipts) assert.equal(verdictOf(trust, receipt), after);
  });
}
