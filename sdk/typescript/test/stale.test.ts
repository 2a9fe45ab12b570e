import assert from "node:assert/strict";
import { copyFile, mkdtemp, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { Devnet, inRepository, run } from "./devnet.js";

const patient = { timeoutMs: 60_000 };

test("a few validators that know of no handover are not believed", async (t) => {
  const devnet = new Devnet();
  t.after(() => devnet.stop());
  await devnet.startBridge();
  const [client, alice] = [await devnet.client(), await devnet.signer("alice")];
  const args = { key: "k", text: "early", to: "away/notes.write" };
  const receipt = (await client.call({ method: "home/notes.copy", args, signers: [alice] }, patient)).statement.receipt();
  const file = join(devnet.scratch, "early.receipt");
  await writeFile(file, receipt);

  /** Runs a command in a new network folder, which knows only the genesis. */
  const afresh = async (...args: string[]) => {
    const folder = await mkdtemp(join(devnet.scratch, "member-"));
    await copyFile(devnet.genesis, join(folder, "genesis.pb"));
    return (await run(inRepository("bin/calltree"), [...args, "--network", folder])).stdout;
  };
  const each = async (fault: string, seats: string) => {
    for (const seat of seats) await devnet.cli("devnet", fault, "home", seat);
  };
  await each("kill", "012"); // This saves the data that they will go back to.
  await devnet.cli("devnet", "recover", "home");
  await devnet.cli("health", "--wait", "1m");
  await each("rotate", "6");
  assert.match(await afresh("checkpoint"), /^home +1$/m);
  assert.match(await afresh("renew", file, `${file}.renewed`), /1 of 1 receipts gained/);
  assert.notEqual(await (await devnet.client()).renew(receipt, patient), receipt);

  // Seats 0 to 2 go back to before the rotation, and are cut off from the others, which fall silent.
  await devnet.cli("devnet", "split", "home");
  await each("rewind", "012");
  await devnet.cli("devnet", "recover", "home");
  await each("kill", "3456");
  await t.test("by checkpoint", () => assert.rejects(afresh("checkpoint", "--timeout", "5s"), { code: 4 }));
  await t.test("by renew", () => assert.rejects(afresh("renew", file, `${file}.same`), { code: 4 }));
  await t.test("by the SDK", async () => assert.rejects((await devnet.client()).renew(receipt), { code: "unavailable" }));
});
