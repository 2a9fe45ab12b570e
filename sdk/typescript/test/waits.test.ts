import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { getEventListeners, once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { test, type TestContext } from "node:test";
import { promisify } from "node:util";
import type { Courier } from "../src/courier.js";
import { ask } from "../src/query.js";
import { beginWait } from "../src/wait.js";
import { foundingTrust, seededSigner, vectors } from "./vectors.js";

/** Runs a program whose `client` knows only validators that say nothing, and that collects its garbage often. */
async function amongTheSilent(t: TestContext, program: string): Promise<string> {
  const server = createServer((socket) => socket.on("error", () => socket.destroy()).resume()).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  const address = `"apiAddress":"127.0.0.1:${(server.address() as AddressInfo).port}"`;
  const checkpoint = foundingTrust()
    .checkpoint()
    .replaceAll(/"apiAddress":"[^"]*"/g, address);
  const source = `
    import { Client, Trust } from "${new URL("../src/index.js", import.meta.url).href}";
    const client = new Client({ trust: Trust.fromCheckpoint(${JSON.stringify(checkpoint)}) });
    const receipt = ${JSON.stringify(JSON.stringify(vectors.receipts.ed25519))};
    setInterval(gc, 50).unref();
    await ${program}.catch((error) => console.log(error.code));`;
  const flags = ["--expose-gc", "--input-type=module", "--eval", source];
  return (await promisify(execFile)(process.execPath, flags, { timeout: 60_000 })).stdout;
}

test("a wait with no timeout keeps its process alive, and its own timeouts outlive a collection", async (t) => {
  assert.equal(await amongTheSilent(t, "client.renew(receipt, { timeoutMs: Infinity })"), "unavailable\n");
});

test("a caller's timeout outlives a collection", async (t) => {
  const renewing = "client.renew(receipt, { signal: AbortSignal.timeout(500) })";
  const sayWhy = `${renewing}.catch((error) => console.log(error.reason))`;
  assert.match(await amongTheSilent(t, sayWhy), /due to timeout/);
});

test("a query that expired while it waited is signed again, and one that expired at once is not", async (t) => {
  t.mock.timers.enable({ apis: ["Date"] });
  const askAfter = (outageMs: number) => {
    const answers = [{ fault: { code: "expired", reason: "the query expired", retryAfterMs: 0 } }, {}];
    const deliver = () => {
      t.mock.timers.tick(outageMs);
      return Promise.resolve(answers.shift());
    };
    const courier = { trust: foundingTrust(), ledger: "cash", deliver } as unknown as Courier;
    return ask({ courier, signer: seededSigner("alice"), signal: t.signal }, {});
  };
  assert.deepEqual(await askAfter(11 * 60_000), {});
  await assert.rejects(askAfter(0), { code: "expired" });
});

test("waits that share a signal leave one listener on it, and end with it", () => {
  const shutdown = new AbortController();
  for (let n = 0; n < 100; n++) beginWait(shutdown.signal, 60_000).end();
  const open = beginWait(shutdown.signal, 60_000);
  assert.equal(getEventListeners(shutdown.signal, "abort").length, 1);
  shutdown.abort(new Error("stopping"));
  assert.equal(open.signal.reason, shutdown.signal.reason);
  open.end();
});
