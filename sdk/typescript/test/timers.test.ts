import assert from "node:assert/strict";
import { test } from "node:test";
import { collect, Devnet, inRepository } from "./devnet.js";

const patient = { patienceMs: 120_000, timeoutMs: 120_000 };

test("a party lists its timers and traces their firings", async (t) => {
  const devnet = new Devnet();
  t.after(() => devnet.stop());
  await devnet.start("--ledgers", "a,b", "--members", "alice,bob", "--seats", "4");
  for (const ledger of ["a", "b"]) await devnet.cli("devnet", "deploy", ledger, inRepository("tools/faults/timers.star"));
  const [client, alice, bob] = await Promise.all([devnet.client(), devnet.signer("alice"), devnet.signer("bob")]);
  const arm = (prefix: string, count: number, at: Date) =>
    client.call({ method: "a/timers.arm", args: { prefix, count, at: at.getTime(), short: true }, signers: [alice] }, patient);
  const later = new Date("2999-01-01");
  await arm("later", 3, later);
  const [page] = await collect(client.timers(alice, "a/timers/later", { ...patient, limit: 2 }));
  const [rest] = await collect(client.timers(alice, "a/timers/later", { ...patient, cursor: page?.next }));
  assert.deepEqual(
    rest?.timers.map(({ key, at, onReject, submitter }) => [key, at, onReject, submitter]),
    [["a/timers/later0002", later, "default", "@a:timers"]],
  );
  assert.deepEqual((await collect(client.timers(bob, "a", patient)))[0]?.timers, []);

  await arm("now", 1, new Date(0));
  for await (const { outcome } of client.history(alice, "a", { follow: true, signal: AbortSignal.timeout(120_000) })) {
    if (outcome?.timer && outcome.status === "committed") {
      assert.equal(outcome.timer.rejection, "insufficient");
      assert.equal(
        (await client.status(alice, { ledger: "a", submitter: "@a:timers", id: outcome.id }, patient)).timer?.name,
        "now0000",
      );
      return;
    }
  }
  assert.fail("the history has ended");
});
