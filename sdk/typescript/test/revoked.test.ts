import assert from "node:assert/strict";
import { generateKeyPairSync } from "node:crypto";
import { join } from "node:path";
import { test } from "node:test";
import { createSigner, Trust } from "../src/index.js";
import { Devnet } from "./devnet.js";

const patient = { timeoutMs: 120_000 };
const hurried = { timeoutMs: 3000 };

function newClerk(name: string) {
  const { publicKey } = createSigner("alice", generateKeyPairSync("ed25519").privateKey);
  return { name, publicKey, reads: ["home/"], expires: new Date(Date.now() + 3600_000) };
}

test("a revoked key stays revoked, whichever ledgers have missed that, are silent or are not known", async (t) => {
  const devnet = new Devnet();
  t.after(() => devnet.stop());
  await devnet.start("--ledgers", "home,away", "--members", "alice", "--seats", "4", "--scheme", "ed25519");
  const [client, alice] = await Promise.all([devnet.client(), devnet.signer("alice")]);
  const listed = async () => (await client.delegates(alice, "home", patient)).map(({ name }) => name);
  const [ann, ben, cat] = [newClerk("ann"), newClerk("ben"), newClerk("cat")];

  await client.revokeDelegate(alice, "away", ann.publicKey, patient);
  await assert.rejects(client.addDelegate(alice, "home", ann, patient), { kind: "invalid", ledger: "away" });

  const checkpoint = JSON.parse(client.trust.checkpoint()) as { ledgers: { first: { ledger: string } }[] };
  checkpoint.ledgers = checkpoint.ledgers.filter(({ first }) => first.ledger === "home");
  const narrow = await devnet.client({ trust: Trust.fromCheckpoint(JSON.stringify(checkpoint)) });
  await client.addDelegate(alice, "home", ben, patient);
  await assert.rejects(narrow.addDelegate(alice, "home", ann, patient), { kind: "unknown", ledger: "away" });
  assert.deepEqual(await listed(), ["ben"]);
  await assert.rejects(narrow.revokeDelegateEverywhere(alice, ben.publicKey, patient), { kind: "unknown", ledger: "away" });
  assert.deepEqual(await listed(), []);
  await client.revokeDelegateEverywhere(alice, ben.publicKey, patient);

  await devnet.cli("devnet", "kill", "away", "all");
  await assert.rejects(client.addDelegate(alice, "home", ann, hurried), { kind: "unknown", message: /revoked on away/ });
  await assert.rejects(client.revokeDelegateEverywhere(alice, ben.publicKey, hurried), { message: /revoked on away/ });
  await client.addDelegate(alice, "home", cat, { ...patient, without: ["away"] });
  assert.deepEqual(await listed(), ["cat"]);

  const proposal = join(devnet.scratch, "proposal");
  await devnet.cli("propose", "expel", "home", "away", "--out", proposal);
  await devnet.cli("devnet", "approve", proposal);
  await devnet.cli("enact", proposal);
  await client.addDelegate(alice, "home", cat, patient);
  await client.revokeDelegateEverywhere(alice, cat.publicKey, patient);
  assert.deepEqual(await listed(), []);
});
