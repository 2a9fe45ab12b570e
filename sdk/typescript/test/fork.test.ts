import assert from "node:assert/strict";
import { test } from "node:test";

import type { Courier } from "../src/courier.js";
import { placeOf } from "../src/cursor.js";
import { lostCursor } from "../src/foreign.js";

/** Returns where a reader of block 100 resumes, after a cut at block 50 whose nonce begins with two words. */
function resume(first: bigint, second: bigint): string | undefined {
  const stateDigest = new Uint8Array(65).fill(8);
  const nonce = new DataView(stateDigest.buffer, 32);
  nonce.setBigUint64(0, first);
  nonce.setBigUint64(8, second);
  const header = { ledger: "home", height: 50n, epoch: 0n, timeMs: 0n, stateDigest, cut: { number: 1, keptEpoch: 0n } };
  const trust = { cuts: () => [{ header, certificate: { header: new Uint8Array(1) } }], rivalsFrom: () => [] };
  const courier = { ledger: "home", trust } as unknown as Courier;
  return lostCursor(courier, [placeOf({ height: 100n, index: 1 }), new Uint8Array(8), 0])?.resume;
}

test("a reader resumes at the fork that a cut names", () => {
  assert.equal(resume(0n, 7n), "7.0@1");
  assert.equal(resume(1n, 7n), "50.0@1");
  assert.equal(resume(0n, 0n), "50.0@1");
  assert.equal(resume(0n, 60n), "50.0@1");
});
