import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Server } from "node:net";
import { pipeline } from "node:stream/promises";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Trust } from "../src/index.js";
import { collect, Devnet } from "./devnet.js";

/** Passes the start of a connection at once, and then 3 kB a second. */
async function* trickle(chunks: AsyncIterable<Buffer>): AsyncGenerator<Buffer> {
  let sent = 0;
  for await (const chunk of chunks) {
    for (let at = 0; at < chunk.length; at += 300) {
      const part = chunk.subarray(at, at + 300);
      if ((sent += part.length) > 8000) await sleep(part.length / 3);
      yield part;
    }
  }
}

function slowDoorTo(address: string): Server {
  const { hostname, port } = new URL(`tcp://${address}`);
  return createServer((near) => {
    const far = connect(Number(port), hostname);
    Promise.all([pipeline(near, far), pipeline(far, trickle, near)]).catch(() => [near.destroy(), far.destroy()]);
  }).listen(0, "127.0.0.1");
}

test("an entry of history that is arriving outlasts a poll", async (t) => {
  const devnet = new Devnet();
  t.after(() => devnet.stop());
  await devnet.startBridge();
  const [direct, alice] = await Promise.all([devnet.client(), devnet.signer("alice")]);
  const text = createHash("shake128", { outputLength: 45_000 }).digest("base64");
  const call = { id: "large", method: "home/notes.write", args: { key: "large", text }, signers: [alice] };
  await direct.call(call, { patienceMs: 120_000, timeoutMs: 120_000 });

  let checkpoint = direct.trust.checkpoint();
  for (const { apiAddress } of direct.trust.validators("home").validators) {
    const door = slowDoorTo(apiAddress);
    t.after(() => door.close());
    await once(door, "listening");
    checkpoint = checkpoint.replace(`"${apiAddress}"`, `"127.0.0.1:${(door.address() as AddressInfo).port}"`);
  }
  const distant = await devnet.client({ trust: Trust.fromCheckpoint(checkpoint) });
  const entries = await collect(distant.history(alice, "home"));
  assert.deepEqual(
    entries.flatMap(({ outcome }) => outcome?.result ?? []),
    [{ text }],
  );
});
