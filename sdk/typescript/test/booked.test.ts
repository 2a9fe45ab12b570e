import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Client, Signer } from "../src/index.js";
import { explorerIn, launchChromium } from "./browser.js";
import { Devnet } from "./devnet.js";

const patient = { patienceMs: 120_000, timeoutMs: 120_000 };
const devnet = new Devnet();
const states = new Map<string, string>();
let alice: Signer, client: Client, place: string, explorer: string;
/** What becomes of a hold that is confirmed. */
let confirmed = "confirmed";

const service = createServer((request, response) => {
  const { pathname, searchParams } = new URL(request.url ?? "", "http://service");
  const reply = (body: unknown) => response.end(JSON.stringify(body));
  if (pathname === "/place") return reply({ place });
  const later = [...states].filter(([id]) => id > (searchParams.get("after") ?? "")).sort();
  if (pathname === "/holds") return reply({ holds: later.map(([id, state]) => ({ id, state })) });
  return void json(request).then((body) => {
    const { id } = body as { id: string };
    const state = states.get(id) ?? "unknown";
    const steps = { "unknown/try": "held", "unknown/cancel": "cancelled", "held/cancel": "cancelled", "held/confirm": confirmed };
    states.set(id, new Map(Object.entries(steps)).get(state + pathname) ?? state);
    reply({ state: states.get(id), result: { reference: 7 } });
  });
});

const payment = (id: string) => ({ id, method: "cash/core.pay", args: { amount: 1 }, signers: [alice] });

const troubles = (error: { code: number; stdout: string; stderr: string }) => `${error.stdout}${error.stderr}exit ${error.code}`;

async function batch(id: string, timeout: string): Promise<string> {
  const file = join(devnet.scratch, "calls.jsonl");
  await writeFile(file, `${JSON.stringify({ id, method: "cash/core.pay", args: { amount: 1 } })}\n`);
  const named = ["--rows", "1", "--name", `cash/alice/${id}`];
  return devnet.cli("batch", file, ...named, "--as", "alice", "--booked", "--timeout", timeout, "--json").catch(troubles);
}

before(async () => {
  await once(service.listen(0, "127.0.0.1"), "listening");
  const outside = ["cash/core", "--http", `http://127.0.0.1:${(service.address() as AddressInfo).port}/`];
  const file = join(devnet.scratch, "port.proposal");
  explorer = explorerIn(await devnet.start("--ledgers", "cash,title", "--members", "alice,bank", "--seats", "4"));
  const shop = join(devnet.scratch, "shop.star");
  await writeFile(shop, 'def sell(ctx):\n    ctx.call("cash/core.pay")\n\nmethod(sell, takes = {}, any_member = True)\n');
  await devnet.cli("devnet", "deploy", "title", shop);
  place = /[0-9a-f]{32}/.exec(await devnet.cli("port", "deploy", ...outside))?.[0] ?? "";
  const settings = ["--witnesses", "bank", "--callers", "alice,title/shop", "--place", place, "--dry-result", '{"reference":0}'];
  await devnet.cli("propose", "port", "cash", "core", ...settings, "--out", file);
  await devnet.cli("devnet", "approve", file);
  await devnet.cli("enact", file);
  void devnet.background("", "port", "run", ...outside, "--as", "bank", "--network", devnet.dir).catch(() => undefined);
  [alice, client] = await Promise.all([devnet.signer("alice"), devnet.client()]);
});
after(async () => {
  await devnet.stop();
  service.close();
});

test("calls wait until they are booked, and a dry run names the port that it did not ask", async () => {
  const booking = Array.from({ length: 20 }, (_, n) => client.call(payment(`paid-${n}`), { ...patient, until: "booked" }));
  for (const { orders, result, segments } of await Promise.all(booking)) {
    assert.deepEqual([orders.map(({ port, id }) => [port, states.get(id)]), segments.length], [[["cash/core", "confirmed"]], 1]);
    assert.deepEqual(result, { reference: 7n });
  }
  const { status, result, unjudged } = await client.call({ ...payment("dry"), dryRun: true }, patient);
  assert.deepEqual([status, result, unjudged?.ports], ["rehearsed", { reference: 0n }, ["cash/core"]]);
});

test("a deal that is applied is not booked while the outside system cannot end its hold", async () => {
  confirmed = "held";
  const outcome = await client.call(payment("stuck"), patient);
  await assert.rejects(client.booked(alice, outcome, { timeoutMs: 500 }), { kind: "unknown", code: "pending" });
  assert.match(await devnet.cli("status", "cash", "stuck", "--as", "alice"), /Booked +not known yet/);
  assert.match(await batch("stuck", "1s"), /exit 5$/);
  const waiting = batch("stuck-line", "2m");
  confirmed = "confirmed";
  assert.match(await waiting, /"booked":true/);
  await client.booked(alice, outcome, patient);
  const again = ["call", "cash/core.pay", '{"amount":1}', "--id", "stuck", "--as", "alice", "--booked", "--timeout", "2m"];
  assert.match(await devnet.cli(...again), /Booked +in every outside system/);
});

test("a hold that has ended the other way is a split, for clients, health and the explorer", async (t) => {
  const browser = await launchChromium();
  t.after(() => browser.close());
  const page = await browser.newPage();
  page.setDefaultTimeout(patient.timeoutMs);
  await page.goto(`${explorer}#deal=sale`);
  const shows = (place: string, hasText: RegExp) => page.locator(place, { hasText }).first().waitFor();

  confirmed = "held";
  await client.call({ id: "sale", method: "title/shop.sell", args: {}, signers: [alice] }, patient);
  await client.call(payment("split"), patient);
  await shows("#deal h2", /not known to be booked/);
  await shows("[aria-label=cash]", /port core is open · 22 booked · 2 ending/);
  confirmed = "cancelled";
  await assert.rejects(client.call(payment("split"), { ...patient, until: "booked" }), { kind: "split" });
  while (!(await devnet.cli("health").then(() => "", troubles)).includes("SPLIT: the outside system")) await sleep(200);
  await shows("[aria-label=cash]", /port core is stopped · 22 booked · 2 split/);
  assert.equal((await client.status(alice, { ledger: "cash", id: "split" }, patient)).status, "split");
  await assert.rejects(client.wait(alice, { ledger: "cash", id: "split" }, patient), { kind: "split" });
  // A file's first run rehearses its lines, which a port that has stopped refuses.
  assert.match(await batch("split", "2m"), /"outcome":"split".*exit 8$/s);
  await shows("#deal .failure", /split at cash/);
  await shows("#deals tr", /sale.*split/);
  assert.doesNotMatch(await devnet.cli("trace", "sale", "--as", "alice").catch(troubles), /Booked/);

  const lost = [...states].filter(([, state]) => state === "cancelled").map(([id]) => id);
  for (const id of lost) states.set(id, "confirmed");
  const file = join(devnet.scratch, "repair.proposal");
  await devnet.cli("propose", "port-repair", "cash", "core", "--confirm", lost.join(), "--out", file);
  await devnet.cli("devnet", "approve", file);
  await devnet.cli("enact", file);
  await page
    .locator("#deals tr", { hasText: /sale.*split/ })
    .first()
    .waitFor({ state: "detached" });
  await shows("#deals tr", /sale.*committed/);
});
