import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Discovery } from "../src/discovery.js";
import { Feeds } from "../src/feeds.js";
import type { Client, HistoryOptions, Signer } from "../src/index.js";
import { Observer } from "../src/observer.js";
import { collect, Devnet, inRepository } from "./devnet.js";

const patient = { patienceMs: 120_000, timeoutMs: 120_000 };
const devnet = new Devnet();
const observers = { home: "home-o0" };
const ids: string[] = [];
let alice: Signer, bob: Signer, payer: Client;

async function pay(): Promise<void> {
  const id = `pay-${ids.length}`;
  ids.push(id);
  await payer.call({ id, method: "home/accounts.pay", args: { to: "bob", amount: 1 }, signers: [alice] }, patient);
}

async function events(client: Client, options: HistoryOptions = {}): Promise<string[]> {
  return (await collect(client.history(bob, "home", options))).flatMap(({ event }) => event?.id ?? []);
}

async function untilReady(): Promise<void> {
  while (!(await devnet.cli("health", "--json")).includes('"answers":true,"ready":true')) await sleep(200);
}

before(async () => {
  await devnet.start("--ledgers", "home", "--members", "alice,bob", "--observers", "1", "--seats", "4");
  await devnet.cli("devnet", "deploy", "home", inRepository("sdk/typescript/test/contracts/accounts.star"));
  [alice, bob, payer] = await Promise.all([devnet.signer("alice"), devnet.signer("bob"), devnet.client()]);
  for (let n = 0; n < 6; n++) await pay();
});
after(() => devnet.stop());

test("history comes from an observer, with or without the validators' counts", async (t) => {
  const [ready, rest] = [t.mock.method(Observer.prototype, "ready"), t.mock.method(Observer.prototype, "rest")];
  const client = await devnet.client({ observers });
  assert.deepEqual(await events(client), ids);
  assert.equal((await ready.mock.calls[0]?.result)?.name, "home-o0");
  assert.equal(rest.mock.callCount(), 0);
  assert.deepEqual(await events(client, { observerAlone: true }), ids);

  const streamed = t.mock.method(Feeds.prototype, "next");
  const seen: string[] = [];
  const wanted = ids.length + 4;
  const following = (async () => {
    for await (const { event } of client.history(bob, "home", { follow: true, signal: AbortSignal.timeout(patient.timeoutMs) })) {
      if (event && seen.push(event.id) === wanted) break;
    }
  })();
  while (ids.length < wanted) await Promise.all([pay(), sleep(500)]);
  await following;
  assert.deepEqual(seen, ids);
  assert.ok((await Promise.all(streamed.mock.calls.map(async ({ result }) => result))).some((stretch) => stretch?.count));
});

test("a name that the ledger does not list is passed over, unless it alone is to be asked", async () => {
  const client = await devnet.client({ observers: { home: "nobody" } });
  assert.deepEqual(await events(client), ids);
  await assert.rejects(events(client, { observerAlone: true }), { kind: "rejected", code: "not_found" });
});

test("a follower of an observer alone waits while too few validators can say who the observers are", async (t) => {
  const client = await devnet.client({ observers });
  const options = { follow: true, observerAlone: true, signal: AbortSignal.timeout(patient.timeoutMs) };
  const follower = client.history(bob, "home", options);
  while ((await follower.next()).value?.event?.id !== ids.at(-1));
  for (const seat of "01") await devnet.cli("devnet", "kill", "home", seat);
  const unnamed = new Observer(client.trust, "home", "nobody", new Discovery(client.trust, "home", [], () => undefined));
  assert.equal(await unnamed.listed(), undefined);

  await devnet.cli("devnet", "kill", "home", "2");
  const [listed, now] = [t.mock.method(Observer.prototype, "listed"), Date.now];
  t.mock.method(Date, "now", () => now() + 61_000);
  const next = follower.next();
  while (listed.mock.callCount() === 0) await sleep(50);
  assert.equal(await listed.mock.calls[0]?.result, undefined);
  await devnet.cli("devnet", "recover", "home");
  await pay();
  assert.equal((await next).value?.event?.id, ids.at(-1));
  await follower.return();
});

test("an observer that leaves blocks out is found out, and one that is down is done without", async (t) => {
  await devnet.cli("devnet", "lie", "home", "observers", "censor");
  await untilReady();
  const rest = t.mock.method(Observer.prototype, "rest");
  const client = await devnet.client({ observers });
  const sheets = await collect(client.statement(bob, "home/accounts/of/bob"));
  assert.equal(sheets.at(-1)?.closing, BigInt(ids.length));
  assert.match(sheets.flatMap(({ refuted }) => refuted).join(), /home-o0.*left out/);
  assert.deepEqual(await events(client), ids);
  assert.ok(rest.mock.callCount() > 0);

  await devnet.cli("devnet", "kill", "home", "observers");
  assert.deepEqual(await events(await devnet.client({ observers })), ids);
});
