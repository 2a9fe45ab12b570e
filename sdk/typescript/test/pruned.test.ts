import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { CalltreeError } from "../src/index.js";
import { collect, Devnet } from "./devnet.js";

const patient = { patienceMs: 120_000, timeoutMs: 120_000 };
const devnet = new Devnet();
after(() => devnet.stop());

test("history that four validators keep is neither skipped nor called pruned while two of them are down", async () => {
  await devnet.startBridge();
  const [client, alice] = await Promise.all([devnet.client(), devnet.signer("alice")]);
  for (const seat of "012") {
    const settings = join(devnet.dir, "validators", `away-v${seat}`, "validator.toml");
    await writeFile(settings, (await readFile(settings, "utf8")).replace(/archive_mib = \d+/, "archive_mib = 1"));
  }
  await devnet.cli("devnet", "kill", "away", "all");
  await devnet.cli("devnet", "recover", "away");
  const args = { key: "filler", text: randomBytes(45_000).toString("base64") }; // It does not compress.
  const ids = Array.from({ length: 40 }, (_, n) => `filler-${n}`);
  for (const id of ids) await client.call({ id, method: "away/notes.write", args, signers: [alice] }, patient);
  const listed = async (from?: string) => [
    ...new Set((await collect(client.history(alice, "away", { from }))).flatMap(({ outcome }) => outcome?.id ?? [])),
  ];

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
