import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import type { Client, Outcome, Signer, StatementOptions } from "../src/index.js";
import { collect, Devnet, inRepository } from "./devnet.js";

const patient = { patienceMs: 120_000, timeoutMs: 120_000 };
const key = "home/accounts/of/bob";

describe("books, while two validators leave entries out", () => {
  const devnet = new Devnet();
  const amounts = [2n ** 62n, 2n, 3n, 4n, 5n, 6n];
  const ids = amounts.map((_, n) => `pay-${n}`);
  const paid: Outcome[] = [];
  let client: Client;
  let alice: Signer, bob: Signer, carol: Signer, dave: Signer;

  const pay = (id: string, amount: bigint) =>
    client.call({ id, method: "home/accounts.pay", args: { to: "bob", amount }, signers: [alice, dave] }, patient);
  const sum = (count: number) => amounts.slice(0, count).reduce((a, b) => a + b, 0n);
  const statement = async (options: StatementOptions = {}) => {
    const sheets = await collect(client.statement(bob, key, options));
    const changes = sheets.flatMap((sheet) => sheet.changes);
    const [first, last] = [sheets[0], sheets.at(-1)];
    assert.ok(first && last);
    return {
      ...last,
      opening: first.opening,
      changes,
      ids: changes.map(({ id }) => id),
      refuted: sheets.flatMap((s) => s.refuted),
    };
  };

  before(async () => {
    await devnet.start("--ledgers", "home", "--members", "alice,bob,carol,dave");
    await devnet.cli("devnet", "deploy", "home", inRepository("sdk/typescript/test/contracts/accounts.star"));
    client = await devnet.client();
    [alice, bob] = await Promise.all([devnet.signer("alice"), devnet.signer("bob")]);
    [carol, dave] = await Promise.all([devnet.signer("carol"), devnet.signer("dave")]);
    for (const [n, amount] of amounts.entries()) paid.push(await pay(`pay-${n}`, amount));
    for (const seat of ["5", "6"]) await devnet.cli("devnet", "lie", "home", seat, "censor");
    await devnet.cli("health", "--wait", "1m").catch(() => "Health may well find fault with them.");
  });
  after(() => devnet.stop());

  test("a dry run judges a balance only for its owner, and otherwise says so", async () => {
    const overflow = { method: "home/accounts.pay", args: { to: "bob", amount: 2n ** 62n }, dryRun: true };
    const outcome = await client.call({ ...overflow, signers: [alice] }, patient);
    assert.deepEqual([outcome.status, outcome.unjudged], ["rehearsed", { debits: [], credits: ["home"], ports: [] }]);
    assert.deepEqual(
      outcome.segments.map(({ method, holds }) => [method, holds]),
      [[overflow.method, []]],
    );
    await assert.rejects(client.call({ ...overflow, signers: [bob] }, patient), { kind: "rejected", code: "invalid" });
    const charged = await client.call({ ...overflow, method: "home/accounts.charge", signers: [alice] }, patient);
    assert.deepEqual([charged.status, charged.unjudged], ["rehearsed", { debits: ["home"], credits: [], ports: [] }]);
  });

  test("a payee's statement is whole, and the omission is noticed", async () => {
    for (let tries = 0, refuted: string[] = []; !refuted.some((lie) => lie.includes("left out")); tries++) {
      assert.ok(tries < 200, "no omission was noticed");
      const got = await statement();
      assert.deepEqual([got.ids, got.opening, got.closing], [ids, 0n, sum(6)]);
      assert.deepEqual(
        got.changes.map(({ submitter, amount, balance }) => [submitter, amount, balance]),
        amounts.map((amount, n) => ["alice", amount, sum(n + 1)]),
      );
      refuted = got.refuted;
    }
  });

  test("so is the command line's", async () => {
    for (let n = 0; n < 10; n++) {
      const lines = (await devnet.cli("statement", key, "--as", "bob", "--csv", "-")).trim().split("\r\n");
      assert.deepEqual(
        lines.map((line) => line.split(",")[6]),
        ["id", "", ...ids, ""],
      );
    }
  });

  test("a period lies between cursors, heights or times", async () => {
    const [, second, third, , fifth] = paid.map((outcome) => outcome.statement);
    assert.ok(second && third && fifth);
    for (const period of [
      { from: second.next, to: fifth.next },
      { from: second.height, to: String(fifth.height) },
    ]) {
      const got = await statement(period);
      assert.deepEqual([got.ids, got.opening, got.closing], [ids.slice(2, 5), sum(2), sum(5)]);
    }
    const timed = await statement({ from: third.time, to: fifth.time });
    const within = paid.filter(({ statement: { time } }) => time >= third.time && time < fifth.time);
    assert.deepEqual(
      timed.ids,
      within.map(({ id }) => id),
    );
    assert.equal((await statement({ from: timed.to.cursor })).opening, timed.closing);
    await assert.rejects(statement({ from: `${third.height}.1.0000000000000000` }), { code: "foreign_cursor" });
    await assert.rejects(statement({ to: 999_999n }), { code: "foreign_cursor" });
    await assert.rejects(statement({ from: fifth.height, to: second.height }), { code: "invalid" });
    await assert.rejects(statement({ from: "yesterday" }), { code: "invalid" });
  });

  test("a payee sees its events, and of the deal only its id", async () => {
    const entries = await collect(client.history(bob, "home"));
    assert.equal(entries.pop()?.outcome?.dryRun, true, "his own dry run comes last");
    const deal = { root: "home", signers: ["alice"], contract: "accounts", name: "paid", parties: ["bob"] };
    assert.deepEqual(
      entries.map(({ event }) => event),
      amounts.map((amount, n) => ({ ...deal, id: ids[n], data: { amount } })),
    );
  });

  test("a third member learns nothing", async () => {
    assert.deepEqual(await collect(client.history(carol, "home")), []);
    assert.deepEqual(
      (await collect(client.list(carol, "home"))).flatMap((page) => page.values),
      [],
    );
    for (const hidden of [key, "home/accounts/of/nobody", "home/accounts/memo/pay-1", "home/accounts/memo/none"]) {
      await assert.rejects(collect(client.statement(carol, hidden)), { kind: "rejected", code: "unauthorized" });
      await assert.rejects(client.read(carol, [hidden]), { kind: "rejected", code: "unauthorized" });
    }
  });

  test("a listing and the statement after it are exact", async () => {
    const [first] = await collect(client.list(bob, "home/accounts/", { limit: 4 }));
    const rest = await collect(client.list(bob, "home/accounts/", { cursor: first?.next }));
    const values = [first, ...rest].flatMap((page) => page?.values ?? []);
    assert.deepEqual(
      values.map((value) => value.key),
      [...ids.map((id) => `home/accounts/memo/${id}`), key],
    );
    const [read] = await client.readValues(bob, [key]);
    await pay("later", 7n);
    for (const value of [values.at(-1), read]) {
      const got = await statement({ from: value?.at.height });
      assert.deepEqual([got.ids, got.opening], [["later"], value?.value]);
    }
    await assert.rejects(collect(client.list(alice, "home/accounts/", { cursor: first?.next })), { code: "invalid" });
  });
});
