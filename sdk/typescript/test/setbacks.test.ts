import assert from "node:assert/strict";
import { test } from "node:test";
import type { StatementOptions } from "../src/index.js";
import { keptSetbacks, prunedPeak } from "../src/setbacks.js";
import { Pruned } from "../src/sources.js";
import { collect, Devnet, inRepository } from "./devnet.js";

const patient = { patienceMs: 120_000, timeoutMs: 120_000 };
const hourMs = 3_600_000;

test("every setback in the kept history is found", async () => {
  const backAfter = [3n, 40n, 41n, 99n];
  const headerAt = (height: bigint) => {
    if (height < 10n) return Promise.reject(new Pruned(10n, "home"));
    return Promise.resolve({ height, timeMs: 0n, setbacks: BigInt(backAfter.filter((after) => after < height).length) });
  };
  assert.deepEqual(
    (await keptSetbacks(await headerAt(100n), headerAt)).map(({ from }) => from.height),
    backAfter.slice(1),
  );
});

test("only the setbacks whose blocks are gone count towards the peak", () => {
  const peaks = [0, 1, 2, 3, 4].map((kept) => prunedPeak([5n, 3n, 9n], kept));
  assert.deepEqual(peaks, [9n, 5n, 5n, undefined, undefined]);
});

test("a statement's time must have been passed, and only once", async (t) => {
  const devnet = new Devnet();
  t.after(() => devnet.stop());
  await devnet.start("--ledgers", "home", "--members", "alice,bob,dave", "--seats", "4");
  await devnet.cli("devnet", "deploy", "home", inRepository("sdk/typescript/test/contracts/accounts.star"));
  const client = await devnet.client();
  const [alice, bob, dave] = await Promise.all([devnet.signer("alice"), devnet.signer("bob"), devnet.signer("dave")]);
  const call = { method: "home/accounts.pay", args: { to: "bob", amount: 1 }, signers: [alice, dave] };
  const pay = async () => (await client.call(call, patient)).statement.time;
  const sheets = (options: StatementOptions) => collect(client.statement(bob, "home/accounts/of/bob", options));

  const first = await pay();
  const soon = new Date(first.getTime() + 3000);
  const closed = (await sheets({ to: soon })).at(-1);
  await pay();
  assert.deepEqual((await sheets({ from: soon }))[0]?.from, closed?.to);
  const later = new Date(first.getTime() + hourMs);
  for (const period of [{ to: later }, { from: later }]) {
    await assert.rejects(sheets(period), { code: "invalid", message: /has not come/ });
  }

  const aheadMs = 300_000;
  const skew = async (ms: number) => {
    for (const seat of ["0", "1", "2", "3"]) await devnet.cli("devnet", "skew", "home", seat, String(ms));
    for (;;) {
      const time = await pay();
      if (Math.abs(time.getTime() - Date.now() - ms) < aheadMs / 2) return time;
    }
  };
  await skew(aheadMs);
  const twice = new Date((await skew(0)).getTime() + 1);
  await assert.rejects(sheets({ to: twice }), { code: "invalid", message: /twice/ });
  assert.deepEqual((await sheets({ to: soon })).at(-1)?.to, closed?.to);
});
