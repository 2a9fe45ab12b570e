import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, connect, createServer } from "node:net";
import { pipeline } from "node:stream/promises";
import { test } from "node:test";
import { Client, Trust } from "../src/index.js";
import { Devnet } from "./devnet.js";

test("calls go to the leader, and then to its successor", async (t) => {
  const devnet = new Devnet();
  t.after(() => devnet.stop());
  await devnet.startBridge();
  const [{ trust }, alice] = await Promise.all([devnet.client(), devnet.signer("alice")]);
  const text = "x".repeat(4000);
  let checkpoint = trust.checkpoint();
  let carrier = "";
  for (const { name, apiAddress } of trust.validators("home").validators) {
    const { hostname, port } = new URL(`tcp://${apiAddress}`);
    const door = createServer((near) => {
      const far = connect(Number(port), hostname);
      near.on("data", ({ length }: Buffer) => (carrier = length > text.length ? name : carrier));
      Promise.all([pipeline(near, far), pipeline(far, near)]).catch(() => [near.destroy(), far.destroy()]);
    }).listen(0, "127.0.0.1");
    t.after(() => door.close());
    await once(door, "listening");
    checkpoint = checkpoint.replace(`"${apiAddress}"`, `"127.0.0.1:${(door.address() as AddressInfo).port}"`);
  }
  // Each begins at a random seat.
  const clients = Array.from({ length: 3 }, () => new Client({ trust: Trust.fromCheckpoint(checkpoint) }));
  t.after(() => clients.forEach((client) => client.close()));
  // Health fails while a seat is stopped, and still says who leads.
  const leading = async () => {
    const printed = await devnet
      .cli("health", "home", "--json")
      .catch((failure: unknown) => (failure as { stdout: string }).stdout);
    return (JSON.parse(printed) as { leader: string }).leader;
  };
  // Which seat leads depends on which have been steady, so the ledger is asked.
  const allTurnToTheLeader = async () => {
    for (const client of clients) {
      const until = performance.now() + 20_000;
      let leader: string;
      do {
        await client.call({ method: "home/notes.write", args: { key: "a", text }, signers: [alice] });
        leader = await leading();
      } while (carrier !== leader && performance.now() < until);
      assert.equal(carrier, leader);
    }
    return carrier;
  };
  const first = await allTurnToTheLeader();
  await devnet.cli("devnet", "stop", "home", first.replace("home-v", ""));
  assert.notEqual(await allTurnToTheLeader(), first);
});
