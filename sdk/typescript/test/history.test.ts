import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Feeds } from "../src/feeds.js";
import type { Client, Signer } from "../src/index.js";
import { collect, Devnet } from "./devnet.js";

const patient = { patienceMs: 120_000, timeoutMs: 120_000 };

describe("history", () => {
  const devnet = new Devnet();
  let client: Client;
  let alice: Signer;

  const write = (ledger: string, id: string) =>
    client.call({ id, method: `${ledger}/notes.write`, args: { key: id, text: id }, signers: [alice] }, patient);
  const ids = async (from: string) =>
    (await collect(client.history(alice, "home", { from }))).flatMap(({ outcome }) => outcome?.id ?? []);

  before(async () => {
    await devnet.startBridge();
    [client, alice] = await Promise.all([devnet.client(), devnet.signer("alice")]);
  });
  after(() => devnet.stop());

  test("rejects a cursor that is ahead or from another ledger, and takes one without a mark", async () => {
    const elsewhere = await write("away", "elsewhere");
    const first = await write("home", "first");
    let last = await write("home", "second");
    for (let n = 0; last.statement.height <= elsewhere.statement.height; n++) last = await write("home", `more-${n}`);

    const foreign = { kind: "rejected", code: "foreign_cursor" };
    for (const from of [elsewhere.statement.next, "999999.0"]) {
      await assert.rejects(ids(from), foreign);
      await assert.rejects(client.history(alice, "home", { from, follow: true }).next(), foreign);
    }
    const rest = await ids(first.statement.next);
    assert.equal(rest[0], "second");
    assert.deepEqual(await ids(`${first.statement.height}.${first.statement.index + 1}`), rest);
  });

  test("streams every entry to followers, while two validators leave blocks out and another is replaced", async (t) => {
    const streamed = t.mock.method(Feeds.prototype, "next");
    for (const seat of ["5", "6"]) await devnet.cli("devnet", "lie", "home", seat, "censor");
    const from = (await write("home", "start")).statement.next;
    const wanted = Array.from({ length: 12 }, (_, n) => `followed-${n}`);
    const followers = Array.from({ length: 8 }, async () => {
      const seen: string[] = [];
      for await (const { event } of client.history(alice, "home", {
        from,
        follow: true,
        signal: AbortSignal.timeout(patient.timeoutMs),
      })) {
        if (event && event.id !== "start" && seen.push(event.id) === wanted.length) break;
        if (event?.id === wanted.at(-1)) break;
      }
      return seen;
    });
    for (const id of wanted) {
      await Promise.all([write("home", id), sleep(300)]);
      if (id === "followed-8") await devnet.cli("devnet", "rotate", "home", "2");
    }
    for (const seen of await Promise.all(followers)) assert.deepEqual(seen, wanted);
    const stretches = await Promise.all(streamed.mock.calls.map(async ({ result }) => result));
    assert.ok(stretches.some((stretch) => stretch && stretch.count > 0));
  });

  test("waits out an outage at the start of following", async () => {
    await write("away", "earlier");
    await devnet.cli("devnet", "kill", "away", "all");
    const stop = new AbortController();
    const next = client.history(alice, "away", { follow: true, signal: stop.signal }).next();
    assert.equal(await Promise.race([next, sleep(32_000, "waiting")]), "waiting");
    await devnet.cli("devnet", "recover", "away");
    assert.equal((await next).done, false);
    stop.abort();
  });
});
