import assert from "node:assert/strict";
import { test } from "node:test";
import type { Courier } from "../src/courier.js";
import { Pruned, Sources } from "../src/sources.js";
import { foundingTrust, seededSigner } from "./vectors.js";

test("a statement is sent to the longest history that any validator keeps, and a liar is followed only twice", async (t) => {
  const courier = { trust: foundingTrust(), ledger: "cash", checkAccepted: () => undefined } as unknown as Courier;
  const sources = new Sources({ courier, signer: seededSigner("alice"), signal: t.signal });
  t.after(() => sources.close());
  const seen: unknown[] = [];
  const starts = [1n];
  for (let served = false; !served;) {
    const from = starts.at(-1) ?? 0n;
    const fetch = (service: unknown) => {
      if (!seen.includes(service)) seen.push(service);
      return Promise.resolve([from + 1n, 20n][seen.indexOf(service)] ?? 35n);
    };
    const check = (oldest: bigint) => {
      if (oldest > from) throw new Pruned(oldest, "cash");
      return true;
    };
    served = await sources.consult({ method: "Postings", fetch, check }).catch((error: unknown) => {
      assert.ok(error instanceof Pruned);
      starts.push(error.oldest);
      return false;
    });
  }
  assert.deepEqual(starts, [1n, 2n, 3n, 20n]);
});

test("history is not called pruned because a standstill cost the answer of the one validator that keeps it", async (t) => {
  const courier = {
    trust: foundingTrust(),
    ledger: "cash",
    discovery: { prompt: () => undefined },
    checkAccepted: () => undefined,
  } as unknown as Courier;
  const sources = new Sources({ courier, signer: seededSigner("alice"), signal: t.signal });
  t.after(() => sources.close());
  let asked = 0;
  const fetch = () => {
    if (++asked !== 7) return Promise.resolve(asked > 7);
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 3500);
    return Promise.reject(new Error("the connection was lost"));
  };
  const check = (kept: boolean) => {
    if (!kept) throw new Pruned(20n, "cash");
    return kept;
  };
  assert.ok(await sources.consult({ method: "Postings", fetch, check }));
});
