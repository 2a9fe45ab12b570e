import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Trust } from "../src/index.js";
import { sizeOf } from "../src/size.js";
import { collect, Devnet } from "./devnet.js";

test("a client follows a ledger that grows and shrinks, and the receipts of every epoch verify", async (t) => {
  process.on("warning", (warning) => assert.fail(warning));
  const devnet = new Devnet();
  t.after(() => devnet.stop());
  await devnet.startBridge("--seats", "4,10");
  const [client, issuer] = await Promise.all([devnet.client(), devnet.signer("issuer")]);
  const issue = (id: string) =>
    client.call(
      { id, method: "home/token.issue", args: { to: "alice", amount: 1n }, signers: [issuer] },
      { patienceMs: 120_000, timeoutMs: 120_000 },
    );

  const outcomes = [await issue("four")];
  const [quiet, idle, carol] = await Promise.all([devnet.client(), devnet.client(), devnet.signer("carol")]);
  const note = { method: "home/notes.write", args: { key: "k", text: "t" }, signers: [carol] };
  await quiet.call(note, { timeoutMs: 120_000 });
  const follower = quiet.history(carol, "home", { follow: true, signal: AbortSignal.timeout(120_000) });
  while (!(await follower.next()).value?.event);
  const nothing = follower.next();
  await devnet.cli("devnet", "grow", "home");
  // Neither is sent an entry, and both must learn how many validators there are.
  while (quiet.trust.validators("home").epoch === 0n) await Promise.race([nothing, sleep(100)]);
  quiet.close();
  await assert.rejects(nothing);
  await devnet.cli("health", "--wait", "1m");
  await idle.describe(carol, "home");
  assert.equal(idle.trust.validators("home").epoch, 1n);
  outcomes.push(await issue("five"));
  await devnet.cli("devnet", "shrink", "home", "0");
  await devnet.cli("devnet", "kill", "home", "1");
  outcomes.push(await issue("three-of-four"));

  for (const [epoch, { id, statement }] of outcomes.entries()) {
    assert.equal(statement.epoch, BigInt(epoch));
    const trust = await Trust.load(devnet.genesis);
    assert.equal(trust.verify(statement.receipt()).outcome?.id, id);
    assert.equal(trust.validators("home").validators.length, epoch === 1 ? 5 : 4);
  }
  const history = await collect(client.history(issuer, "home"));
  assert.deepEqual(
    history.flatMap(({ outcome }) => outcome?.id ?? []),
    ["four", "five", "three-of-four"],
  );

  // Three of the ten are down, so all the others are needed.
  for (const seat of ["0", "4", "9"]) await devnet.cli("devnet", "kill", "away", seat);
  assert.deepEqual(sizeOf((await Trust.load(devnet.genesis)).validators("away")), { seats: 10, quorum: 7, witnesses: 4 });
  assert.ok((await client.describe(issuer, "away")).contracts.length > 0);
  assert.deepEqual(await collect(client.history(issuer, "away")), []);
});
