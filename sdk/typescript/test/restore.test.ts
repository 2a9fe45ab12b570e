import assert from "node:assert/strict";
import { rm } from "node:fs/promises";
import { join } from "node:path";
import { after, test, type TestContext } from "node:test";
import { CalltreeError } from "../src/index.js";
import { Devnet, inRepository, run } from "./devnet.js";

const patient = { patienceMs: 120_000, timeoutMs: 120_000 };
const program = inRepository("bin/calltree");
const devnet = new Devnet();
after(() => devnet.stop());

const folder = (devnet: Devnet, seat: number) => join(devnet.dir, "validators", `home-v${seat}`);

async function backUp(devnet: Devnet) {
  const backup = join(devnet.scratch, "backup.tar.gz");
  await run(program, ["validator", "backup", folder(devnet, 0), backup]);
  return backup;
}

async function restore(devnet: Devnet, backup: string) {
  await devnet.cli("devnet", "kill", "home", "all");
  for (let seat = 0; seat < 7; seat++) {
    await rm(join(folder(devnet, seat), "data"), { recursive: true });
    await run(program, ["validator", "restore", folder(devnet, seat), backup]);
  }
  await devnet.cli("devnet", "recover", "home");
}

test("a follower that has seen a lost entry is told so, however little time the restore has taken", async (t) => {
  await devnet.start("--ledgers", "home", "--members", "alice", "--scheme", "ed25519");
  const [client, alice] = await Promise.all([devnet.client(), devnet.signer("alice")]);
  /** A rejected call is an entry too. It returns the height. */
  const enter = async (id: string) => {
    const error: unknown = await client.call({ id, method: "home/none.pay", signers: [alice] }, patient).catch((e: unknown) => e);
    assert.ok(error instanceof CalltreeError && error.outcome);
    return error.outcome.statement.height;
  };
  await enter("first");
  const backup = await backUp(devnet);
  let lost = 0n;
  for (let n = 0; n < 5; n++) lost = await enter(`lost-${n}`);
  // It stands within its first stretch, so it has no streams for the restore to end.
  const follower = client.history(alice, "home", { follow: true, signal: AbortSignal.timeout(300_000) });
  while ((await follower.next()).value?.outcome?.id !== "lost-4");
  const stoppedAt = Date.now();

  await restore(devnet, backup);
  for (let n = 0; (await enter(`new-${n}`)) < lost + 10n;) n++;
  t.mock.method(Date, "now", () => stoppedAt);
  await assert.rejects(follower.next(), { code: "foreign_cursor" });
});

async function loseHead(t: TestContext, passed: boolean) {
  const devnet = new Devnet();
  t.after(() => devnet.stop());
  await devnet.start("--ledgers", "home", "--members", "alice", "--scheme", "ed25519");
  const [client, alice] = await Promise.all([devnet.client(), devnet.signer("alice")]);
  let paid = 0;
  const pay = async () => {
    const call = { id: `${paid++}-`.padEnd(64, "x"), method: "home/accounts.pay", args: { to: "alice", amount: 1 } };
    return (await client.call({ ...call, signers: [alice] }, patient)).statement.height;
  };
  const deploy = () => devnet.cli("devnet", "deploy", "home", inRepository("sdk/typescript/test/contracts/accounts.star"));
  const backup = await backUp(devnet);
  await deploy();
  // The restored ledger makes a few blocks of its own, which must not take it to the head.
  for (let n = 0; !passed && n < 100; n++) await pay();
  let statement;
  do {
    await Promise.all(Array.from({ length: 500 }, pay));
    statement = client.statement(alice, "home/accounts/of/alice");
  } while (!(await statement.next()).value?.more);
  const [stoppedAt, lost] = [Date.now(), await pay()];

  await restore(devnet, backup);
  await devnet.cli("health", "--wait", "1m");
  await deploy();
  for (let height = await pay(); passed && height < lost;) height = await pay();
  t.mock.method(Date, "now", () => stoppedAt);
  await assert.rejects(statement.next(), { code: "foreign_cursor" });
}

test("a statement whose head a restore has lost ends as foreign, though the head is fresh", (t) => loseHead(t, true));

test("a statement ends as foreign while the restored ledger is still lower than its head", (t) => loseHead(t, false));
