import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { type CalltreeError, type Client, Draft, type Json, loadSigner, type Signer } from "../src/index.js";
import { Devnet, inRepository, run } from "./devnet.js";

const patient = { patienceMs: 120_000, timeoutMs: 120_000 };

describe("deals across two ledgers", () => {
  const devnet = new Devnet();
  let client: Client;
  let proposals = 0;

  const copy = (signer: Signer, id: string, key = id) =>
    client.call({ id, method: "home/notes.copy", args: { key, text: id, to: "away/notes.write" }, signers: [signer] }, patient);

  async function enact(...change: string[]): Promise<void> {
    const file = join(devnet.scratch, `proposal-${proposals++}`);
    await devnet.cli("propose", ...change, "--out", file);
    await devnet.cli("devnet", "approve", file);
    await devnet.cli("enact", file);
  }

  before(async () => {
    await devnet.startBridge();
    client = await devnet.client();
  });
  after(() => devnet.stop());

  test("all commit while a key is replaced", async () => {
    const folder = join(devnet.scratch, "renewed");
    await run(inRepository("bin/calltree"), ["member", "init", "alice", folder, "--p256"]);
    const [old, renewed] = await Promise.all([devnet.signer("alice"), loadSigner("alice", join(folder, "members", "alice.key"))]);
    let deals = 0;
    async function dealWhile(signer: Signer, change: Promise<void>): Promise<void> {
      const changed = change.then(() => true);
      do await copy(signer, `deal-${deals++}`);
      while (!(await Promise.race([changed, Promise.resolve(false)])));
      await copy(signer, `deal-${deals++}`);
    }
    for (const ledger of ["away", "home"]) await dealWhile(old, enact("key", ledger, join(folder, "members", "alice.json")));
    const { members, contracts, peers } = await client.describe(renewed, "home");
    const [key, oldKey] = [renewed, old].map(({ publicKey }) => Buffer.from(publicKey).toString("hex"));
    assert.deepEqual(
      members.find(({ name }) => name === "alice"),
      { name: "alice", key, oldKey, auditor: false },
    );
    assert.match(contracts.find(({ name }) => name === "notes")?.source ?? "", /def copy/);
    assert.deepEqual(peers, [{ ledger: "away", expelled: false }]);
    const first = await copy(old, "once");
    const bob = await devnet.signer("bob");
    const signedWithOld = async (id: string, args: Json) => {
      const draft = Draft.prepare(client.trust, { id, method: "home/notes.copy", args, signers: ["bob", "alice"] });
      await draft.sign(old);
      return draft;
    };
    const args = { key: "joint", text: "joint", to: "away/notes.write" };
    const [committed, rejected] = [await signedWithOld("joint", args), await signedWithOld("malformed", {})];
    const [unsent, rival] = [await signedWithOld("unsent", args), await signedWithOld("joint", { ...args, text: "other" })];
    const withdrawn = await signedWithOld("withdrawn", args);
    await client.withdraw(bob, withdrawn);
    const { height } = await client.submit(committed, [bob], patient);
    await assert.rejects(client.submit(rejected, [bob], patient), { kind: "rejected" });
    assert.equal((await copy(renewed, "once")).height, first.height);
    for (const ledger of ["away", "home"]) await dealWhile(renewed, enact("retirement", ledger, "alice"));
    await assert.rejects(copy(old, "stolen"), { code: "unauthorized" });
    await assert.rejects(client.describe(old, "home"), { kind: "rejected", code: "unauthorized" });
    // A draft that has the retired signature still gets its own outcome, and no other.
    assert.equal((await client.submit(committed, [bob], patient)).height, height);
    await assert.rejects(client.submit(rejected, [bob], patient), { kind: "rejected" });
    await assert.rejects(client.submit(withdrawn, [bob], patient), { kind: "rejected", code: "withdrawn" });
    await assert.rejects(client.submit(rival, [bob], patient), {
      kind: "invalid",
      code: "id_reused",
      reason: /that call committed/,
    });
    await assert.rejects(client.submit(rival, [bob], patient), ({ outcome }: CalltreeError) => {
      assert.deepEqual([outcome?.standing?.status, outcome?.standing?.height], ["committed", height]);
      return outcome?.error?.code === "id_reused";
    });
    await assert.rejects(client.submit(unsent, [bob], patient), {
      kind: "unknown",
      reason: /have that signer sign the draft again/,
    });
    assert.equal((await client.submit(unsent, [bob, renewed], patient)).status, "committed");
    client.trust.verify(first.statement.receipt());
  });

  test("a trace shows the wait for a lock", async () => {
    const bob = await devnet.signer("bob");
    await devnet.cli("devnet", "delay", "300", "ledgers");
    const outcomes = await Promise.all(["first", "second"].map((id) => copy(bob, id, "shared")));
    const [quick, slow] = outcomes
      .map(({ id, segments }) => ({ id, ms: segments[0]?.waitedMs ?? 0 }))
      .sort((a, b) => a.ms - b.ms);
    assert.ok(quick && slow && quick.ms === 0 && slow.ms > 0);
    assert.match(await devnet.cli("trace", slow.id, "--as", "bob"), new RegExp(`notes.copy .* waited ${slow.ms} ms for locks`));
    assert.match(await devnet.cli("trace", slow.id, "--as", "bob", "--json"), new RegExp(`"waited_ms":${slow.ms}`));
  });
});
