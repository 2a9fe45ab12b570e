import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Feeds, slowHearingMs } from "../src/feeds.js";
import { Head } from "../src/head.js";
import type { Client, Signer } from "../src/index.js";
import { collect, Devnet } from "./devnet.js";

describe("a distant follower", () => {
  const devnet = new Devnet();
  let client: Client;
  let alice: Signer;

  before(async () => {
    await devnet.startBridge();
    [client, alice] = await Promise.all([devnet.client(), devnet.signer("alice")]);
  });
  after(() => devnet.stop());

  test("hears once for the pages that came before it asked, and again for one that came meanwhile", async (t) => {
    const doubt = t.mock.method(Head.prototype, "doubt", async function (this: Head, epoch: bigint) {
      doubt.mock.restore();
      const earlier = performance.now() - 1;
      const hearing = this.doubt(epoch, this.height, []);
      const meanwhile = performance.now();
      await hearing;
      const health = t.mock.method(this as unknown as { healthOf: () => unknown }, "healthOf");
      for (const spokenAt of [earlier, meanwhile]) {
        await this.doubt(epoch, this.height, [], spokenAt);
        asked.push(health.mock.callCount() > 0);
      }
      return undefined;
    });
    const asked: boolean[] = [];
    await collect(client.history(alice, "home"));
    assert.deepEqual(asked, [false, true]);
  });

  test("leaves its feeds after a hearing that is too slow for them", async (t) => {
    const streamed = t.mock.method(Feeds.prototype, "next");
    const doubt = t.mock.method(Head.prototype, "doubt", () => sleep(slowHearingMs + 50, undefined));
    const timesGiven = () => doubt.mock.calls.flatMap((call) => call.arguments[3] ?? []);
    const write = (id: string) => client.call({ id, method: "home/notes.write", args: { key: id, text: id }, signers: [alice] });
    let written = 0;
    await write("first");
    for await (const { outcome } of client.history(alice, "home", { follow: true, signal: AbortSignal.timeout(120_000) })) {
      if (timesGiven().length >= 2) break;
      if (outcome) await write(`note-${written++}`);
    }
    const { calls } = streamed.mock;
    assert.equal(new Set(calls.map((call) => call.this)).size, calls.length);
    const stretches = await Promise.all(calls.map(async ({ result }) => result));
    for (const at of timesGiven()) assert.ok(stretches.some((stretch) => stretch?.at === at));
  });
});
