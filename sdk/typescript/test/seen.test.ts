import assert from "node:assert/strict";
import { cp, readdir, readFile, rm } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Client } from "../src/index.js";
import { Devnet, inRepository } from "./devnet.js";

test("a client stops a ledger that has lost a block which an earlier client saw", async (t) => {
  const devnet = new Devnet();
  t.after(() => devnet.stop());
  await devnet.start("--ledgers", "home", "--members", "alice", "--seats", "4");
  await devnet.cli("devnet", "deploy", "home", inRepository("sdk/typescript/test/contracts/notes.star"));
  const [machines, images] = [join(devnet.dir, "validators"), join(devnet.scratch, "images")];
  const signers = [await devnet.signer("alice")];
  const write = (client: Client, timeoutMs = 60_000) =>
    client.call({ method: "home/notes.write", args: { key: "k", text: "" }, signers }, { timeoutMs, patienceMs: timeoutMs });
  const whileDown = async (work: () => Promise<void>) => {
    for (const seat of "0123") await devnet.cli("devnet", "kill", "home", seat);
    await work();
    await devnet.cli("devnet", "recover", "home");
  };

  const first = await devnet.client();
  await write(first);
  await whileDown(() => cp(machines, images, { recursive: true }));
  await write(first);
  const seen = JSON.parse(JSON.stringify(first.seen())) as Record<string, string>;
  await whileDown(async () => {
    await rm(machines, { recursive: true });
    await cp(images, machines, { recursive: true });
  });

  const spoilt = { home: JSON.stringify({ ...(JSON.parse(seen.home ?? "") as object), signature: "AAAA" }) };
  await write(await devnet.client({ seen: spoilt }));
  await assert.rejects(write(await devnet.client({ seen }), 3000));
  await sleep(500);
  for (const name of await readdir(machines)) {
    assert.match(await readFile(join(machines, name, "data", "rolled-back"), "utf8"), /a client has seen its block/);
  }
});

test("a client stops a ledger that was put back past a rotation, and has seated other keys", async (t) => {
  const devnet = new Devnet();
  t.after(() => devnet.stop());
  await devnet.start("--ledgers", "home", "--members", "alice", "--seats", "4");
  await devnet.cli("devnet", "deploy", "home", inRepository("sdk/typescript/test/contracts/notes.star"));
  const [machines, images] = [join(devnet.dir, "validators"), join(devnet.scratch, "images")];
  const signers = [await devnet.signer("alice")];
  const write = (client: Client, timeoutMs = 60_000) =>
    client.call({ method: "home/notes.write", args: { key: "k", text: "" }, signers }, { timeoutMs, patienceMs: timeoutMs });
  const rotate = async () => {
    await devnet.start();
    await devnet.cli("devnet", "rotate", "home", "3");
  };

  await devnet.halt();
  await cp(devnet.dir, images, { recursive: true });
  await rotate();
  const first = await devnet.client();
  await write(first);
  await devnet.halt();
  await rm(devnet.dir, { recursive: true });
  await cp(images, devnet.dir, { recursive: true });
  await rotate();

  await assert.rejects(write(await devnet.client({ trust: first.trust }), 3000));
  await sleep(500);
  for (const name of ["home-v0", "home-v1", "home-v2"]) {
    assert.match(await readFile(join(machines, name, "data", "rolled-back"), "utf8"), /a client has seen its block/);
  }
});
