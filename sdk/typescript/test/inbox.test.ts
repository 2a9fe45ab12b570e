import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { type CalltreeError, type Client, Draft, ProofError, type Signer } from "../src/index.js";
import { Devnet, inRepository } from "./devnet.js";

const patient = { patienceMs: 120_000, timeoutMs: 120_000 };

describe("co-signing, while two validators censor", () => {
  const devnet = new Devnet();
  let client: Client;
  let alice: Signer, bob: Signer, carol: Signer, dave: Signer;

  const prepare = (id: string, signers = ["alice", "bob"], amount = 5n) =>
    Draft.prepare(client.trust, { id, method: "home/accounts.pay", args: { to: "bob", amount }, signers, contractVersion: 1 });
  const inbox = (signer: Signer, ended = false) => client.inbox(signer, "home", { ...patient, ended });

  before(async () => {
    await devnet.start("--ledgers", "home", "--members", "alice,bob,carol,dave");
    await devnet.cli("devnet", "deploy", "home", inRepository("sdk/typescript/test/contracts/accounts.star"));
    client = await devnet.client();
    [alice, bob] = await Promise.all([devnet.signer("alice"), devnet.signer("bob")]);
    [carol, dave] = await Promise.all([devnet.signer("carol"), devnet.signer("dave")]);
    for (const seat of ["5", "6"]) await devnet.cli("devnet", "lie", "home", seat, "censor");
  });
  after(() => devnet.stop());

  test("three parties find, rehearse and sign a draft, and a fourth sees nothing", async () => {
    const signers = ["bob", "alice", "dave"];
    await client.send(alice, prepare("deal", signers), patient);
    const [found] = await inbox(bob);
    assert.ok(found);
    const { draft } = found;
    assert.deepEqual([found.sender, draft.args, draft.missing], ["alice", { to: "bob", amount: 5n }, ["bob", "dave"]]);
    assert.deepEqual(await inbox(carol, true), []);
    await assert.rejects(client.withdraw(carol, draft), { kind: "invalid" });

    await assert.rejects(client.rehearse(bob, draft, patient), { kind: "refused", code: "unsigned" });
    assert.equal((await client.rehearse(dave, draft, patient)).status, "rehearsed");
    assert.match(await devnet.cli("inbox", "rehearse", "deal", "--as", "bob"), /would commit/);
    assert.deepEqual((await client.send(bob, draft, patient)).draft.missing, ["dave"]);
    const signed = await client.send(dave, draft, patient);
    const receipt = (await client.submit(signed.draft, [], patient)).statement.receipt();
    assert.deepEqual(await inbox(alice), []);
    assert.equal((await client.withdraw(alice, draft, patient)).status, "committed");

    assert.equal(draft.verify(client.trust, receipt).status, "committed");
    for (const other of [prepare("other", signers), prepare("deal"), prepare("deal", signers, 6n)]) {
      assert.throws(() => other.verify(client.trust, receipt), ProofError);
    }
  });

  test("a draft that all have signed never commits once it is withdrawn", async () => {
    const file = join(devnet.scratch, "draft");
    writeFileSync(file, prepare("late").toBytes());
    await devnet.cli("send", file, "--as", "alice");
    const [found] = await inbox(bob);
    assert.ok(found);
    const { draft } = await client.send(bob, found.draft, patient);
    const stands = await client.withdraw(bob, draft, patient);
    assert.equal(draft.verify(client.trust, stands.statement.receipt()).error?.code, "withdrawn");
    await assert.rejects(client.submit(draft, [alice], patient), { kind: "rejected", code: "withdrawn" });
    assert.match((await inbox(alice, true)).at(-1)?.outcome.error?.reason ?? "", /bob has withdrawn/);
  });

  test("a draft whose id is taken says what became of the other call", async () => {
    const { draft } = await client.send(alice, prepare("taken"), patient);
    const { height } = await client.submit(prepare("taken", ["alice", "bob"], 6n), [alice, bob], patient);
    for (const act of [() => client.send(bob, draft, patient), () => client.rehearse(bob, draft, patient)]) {
      await assert.rejects(act, ({ kind, code, outcome }: CalltreeError) => {
        const standing = outcome?.standing;
        assert.deepEqual([kind, code, standing?.status, standing?.height], ["invalid", "id_reused", "committed", height]);
        return true;
      });
    }
  });

  test("a sender is held to its quota, and a full inbox is read whole", async () => {
    await Promise.all(
      Array.from({ length: 10 }, async (_, lane) => {
        for (let n = 0; n < 100; n += 20) {
          const some = Array.from({ length: 20 }, (_, i) => prepare(`q-${lane}-${n + i}`, ["carol", "dave"]));
          await Promise.all(some.map((draft) => client.send(carol, draft, patient)));
        }
      }),
    );
    await assert.rejects(client.send(carol, prepare("more", ["carol", "dave"]), patient), {
      kind: "refused",
      code: "over_quota",
    });
    assert.equal(new Set((await inbox(dave)).map(({ draft }) => draft.id)).size, 1000);
  });
});
