import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { ProofError, Trust, UnanchoredError } from "../src/index.js";
import { inRepository } from "./devnet.js";
import { bytes, foundingTrust, type ReceiptJson } from "./vectors.js";

const read = (name: string): unknown => JSON.parse(readFileSync(inRepository(`receipt/testdata/${name}`), "utf8"));

const { afterHandovers, renewedReceipts } = read("vectors.json") as {
  afterHandovers: { checkpoint: unknown; cases: Record<string, { verdict: string; receipt: ReceiptJson }> };
  renewedReceipts: Record<string, ReceiptJson & { anchor: string }>;
};

for (const [name, { verdict, receipt }] of Object.entries(afterHandovers.cases)) {
  test(`after the handovers, a receipt is ${verdict}: ${name}`, () => {
    const verify = () => Trust.fromCheckpoint(JSON.stringify(afterHandovers.checkpoint)).verify(JSON.stringify(receipt));
    if (verdict === "genuine") assert.equal(verify().outcome?.id, "d2");
    else if (verdict === "unanchored") assert.throws(verify, (e) => e instanceof UnanchoredError && e.message.includes("renew"));
    else assert.throws(verify, /does not vouch/);
  });
}

test("a renewed receipt verifies from the genesis, is written again as it was, and is refused with another anchor", () => {
  for (const receipt of Object.values(renewedReceipts)) {
    assert.deepEqual(JSON.parse(foundingTrust().verify(JSON.stringify(receipt)).receipt()), receipt);
    const path = bytes(receipt.anchor);
    for (const anchor of [path.subarray(32), Buffer.concat([path, path]), path.toReversed()]) {
      const changed = JSON.stringify({ ...receipt, anchor: Buffer.from(anchor).toString("base64") });
      assert.throws(() => foundingTrust().verify(changed), ProofError);
    }
  }
});

test("receipts of format 1 verify before and after their handovers", () => {
  const old = read("vectors-1.json") as { genesis: string; receipts: Record<string, ReceiptJson> };
  const trust = Trust.fromGenesis(bytes(old.genesis));
  const receipts = Object.values(old.receipts).map((receipt) => JSON.stringify(receipt));
  for (const receipt of [...receipts, ...receipts]) assert.equal(trust.verify(receipt).outcome?.id, "d2");
  assert.equal(trust.validators("cash").epoch, 2n);
});
