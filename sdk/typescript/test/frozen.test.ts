import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { pipeline } from "node:stream/promises";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Devnet } from "./devnet.js";

/** It is longer than the default timeout, and than the patience of a history or a statement. */
const frozenMs = 32_000;

/**
 * Runs a reader in a process of its own, behind doors that pass on so many connections and hold the rest. Once one is held,
 * the process is frozen, and wakes to find its connections gone. It returns what the reader printed.
 */
async function readFrozen(t: TestContext, devnet: Devnet, passed: number, reader: string): Promise<string> {
  const { trust } = await devnet.client();
  const [held, sockets] = [new EventTarget(), [] as Socket[]];
  let checkpoint = trust.checkpoint();
  let awake = false;
  for (const { apiAddress } of trust.validators("home").validators) {
    const { hostname, port } = new URL(`tcp://${apiAddress}`);
    const door = createServer((near) => {
      if (sockets.push(near.on("error", () => near.destroy())) > passed && !awake) return held.dispatchEvent(new Event("held"));
      const far = connect(Number(port), hostname);
      Promise.all([pipeline(near, far), pipeline(far, near)]).catch(() => [near.destroy(), far.destroy()]);
    }).listen(0, "127.0.0.1");
    t.after(() => door.close());
    await once(door, "listening");
    checkpoint = checkpoint.replace(`"${apiAddress}"`, `"127.0.0.1:${(door.address() as AddressInfo).port}"`);
  }
  const source = `
    import { Client, loadSigner, Trust } from "${new URL("../src/index.js", import.meta.url).href}";
    const client = new Client({ trust: Trust.fromCheckpoint(${JSON.stringify(checkpoint)}) });
    const auditor = await loadSigner("auditor", ${JSON.stringify(join(devnet.dir, "members", "auditor.key"))});
    await ${reader}.next().then(({ done }) => console.log(done ? "nothing" : "read"), (error) => console.log(error.message));`;
  const child = spawn(process.execPath, ["--input-type=module", "--eval", source], { stdio: ["ignore", "pipe", "inherit"] });
  t.after(() => child.kill("SIGKILL"));
  const printed = text(child.stdout);
  const early = await Promise.race([once(held, "held").then(() => undefined), printed]);
  assert.equal(early, undefined, "the reader ended before it was frozen");
  child.kill("SIGSTOP");
  await sleep(frozenMs);
  awake = true;
  for (const socket of sockets) socket.destroy();
  child.kill("SIGCONT");
  return printed;
}

test("a reader that was frozen does not blame the ledger", { concurrency: true }, async (t) => {
  const devnet = new Devnet();
  t.after(() => devnet.stop());
  await devnet.startBridge();
  const [client, alice] = await Promise.all([devnet.client(), devnet.signer("alice")]);
  await client.call({ method: "home/notes.write", args: { key: "a", text: "" }, signers: [alice] }, { patienceMs: 60_000 });
  const readers = [
    [0, `client.list(auditor, "home/notes/")`],
    [1, `client.history(auditor, "home", { everyone: true })`],
  ] as const;
  await Promise.all(
    readers.map(([passed, reader]) =>
      t.test(reader, async (t) => assert.equal(await readFrozen(t, devnet, passed, reader), "read\n")),
    ),
  );
});
