import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Feeds } from "../src/feeds.js";
import { CalltreeError, type Signer } from "../src/index.js";
import { collect, Devnet, inRepository } from "./devnet.js";

const patient = { patienceMs: 120_000, timeoutMs: 120_000 };
const devnet = new Devnet();
before(() => devnet.startBridge());
after(() => devnet.stop());

const args = { key: "filler", text: randomBytes(45_000).toString("base64") }; // It does not compress.

async function keepLittle(ledger: string, seats: string): Promise<void> {
  for (const seat of seats) {
    const settings = join(devnet.dir, "validators", `${ledger}-v${seat}`, "validator.toml");
    await writeFile(settings, (await readFile(settings, "utf8")).replace(/archive_mib = \d+/, "archive_mib = 1"));
  }
  await devnet.cli("devnet", "kill", ledger, "all");
  await devnet.cli("devnet", "recover", ledger);
}

test("a follower that stood still soon after it began skips nothing that was pruned", async (t) => {
  await keepLittle("home", "0123456");
  const [client, alice, bob] = await Promise.all([devnet.client(), devnet.signer("alice"), devnet.signer("bob")]);
  const write = (id: string, signer: Signer) => client.call({ id, method: "home/notes.write", args, signers: [signer] }, patient);
  // It turns to its streams after its first stretch, which is empty. There it stands still, until they have ended.
  const stopped = new Promise<() => void>((stop) => {
    t.mock.method(Feeds.prototype, "next", () => new Promise<void>(stop), { times: 1 });
  });
  const next = client.history(bob, "home", { follow: true, signal: AbortSignal.timeout(300_000) }).next();
  const resume = await stopped;

  await write("missed", bob);
  for (let n = 0; n < 40 || (await collect(client.history(bob, "home"))).length > 0; n++) {
    await Promise.all([write(`filler-${n}`, alice), sleep(n < 40 ? 0 : 500)]);
  }
  await write("later", bob);
  resume();
  await assert.rejects(next, { code: "pruned" });
});

test("a cursor at the end of the last pruned block misses nothing", async () => {
  const [client, alice, bob] = await Promise.all([devnet.client(), devnet.signer("alice"), devnet.signer("bob")]);
  await devnet.cli("devnet", "deploy", "home", inRepository("sdk/typescript/test/contracts/accounts.star"));
  await client.call({ id: "pay", method: "home/accounts.pay", args: { to: "bob", amount: 5 }, signers: [alice] }, patient);
  const oldest = () =>
    collect(client.history(alice, "home", { from: "1.0" })).then(
      () => assert.fail("nothing has been pruned"),
      (error: unknown) => Number(/begins at height (\d+)/.exec(String(error))?.[1] ?? assert.fail(String(error))),
    );
  const end = (height: number) => `${height}.999999999.0123456789abcdef`;
  for (const read of [
    (from: string) => collect(client.changes(alice, "home", { from })),
    (from: string) => collect(client.history(alice, "home", { from })),
    (from: string) => collect(client.statement(bob, "home/accounts/of/bob", { from })),
  ]) {
    let [edge, failure]: [number, unknown] = [0, undefined];
    for (let now; (now = await oldest()) !== edge; edge = now) {
      failure = await read(end(now - 1)).then(
        () => undefined,
        (error: unknown) => error,
      );
    }
    assert.ifError(failure);
  }
});

test("history that four validators keep is neither skipped nor called pruned while two of them are down", async () => {
  const [client, alice] = await Promise.all([devnet.client(), devnet.signer("alice")]);
  await keepLittle("away", "012");
  const ids = Array.from({ length: 40 }, (_, n) => `filler-${n}`);
  for (const id of ids) await client.call({ id, method: "away/notes.write", args, signers: [alice] }, patient);
  const listed = async (from?: string) =>
    (await collect(client.history(alice, "away", { from }))).flatMap(({ outcome }) =>
      outcome === undefined || outcome.status === "refused" ? [] : outcome.id,
    );

  for (const seat of "56") await devnet.cli("devnet", "kill", "away", seat);
  // A retention spares the blocks of the last few checkpoints, so the three drop the first block only some seconds later.
  const served = async (): Promise<boolean> => {
    try {
      assert.deepEqual(await listed("1.0"), ids);
      return true;
    } catch (error) {
      if (error instanceof CalltreeError && error.kind === "refused" && error.code === "unavailable") return false;
      throw error;
    }
  };
  while (ids.length < 160 && (await served())) {
    const id = `filler-${ids.length}`;
    ids.push(id);
    await client.call({ id, method: "away/notes.write", args, signers: [alice] }, patient);
    await sleep(1000);
  }
  const unavailable = { kind: "refused", code: "unavailable" };
  await Promise.all(
    [{}, { from: "1.0" }].map((range) => assert.rejects(collect(client.history(alice, "away", range)), unavailable)),
  );

  await devnet.cli("devnet", "recover", "away");
  assert.deepEqual(await listed(), ids);
});
