import assert from "node:assert/strict";
import { generateKeyPairSync } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { type Client, createSigner, Draft, loadSigner, type Outcome, type Signer } from "../src/index.js";
import { collect, Devnet, inRepository } from "./devnet.js";

const patient = { patienceMs: 120_000, timeoutMs: 120_000 };
const method = "home/accounts.pay";
const terms = { method, args: { to: "alice", amount: 5n } };
const actors = (outcome: Outcome) => outcome.actors.map(({ member, name }) => `${member}/${name}`).sort();

describe("delegates", () => {
  const devnet = new Devnet();
  let client: Client;
  let alice: Signer;

  const add = async (name: string, scope: { methods?: string[]; reads?: string[]; paired?: boolean }) => {
    const signer = createSigner("alice", generateKeyPairSync("ec", { namedCurve: "P-256" }).privateKey);
    const expires = new Date(Date.now() + 3600_000);
    await client.addDelegate(alice, "home", { name, publicKey: signer.publicKey, expires, ...scope }, patient);
    return signer;
  };
  const prepare = () => Draft.prepare(client.trust, { ...terms, signers: ["alice"], contractVersion: 1 });

  before(async () => {
    await devnet.start("--ledgers", "home", "--members", "alice", "--seats", "4");
    await devnet.cli("devnet", "deploy", "home", inRepository("sdk/typescript/test/contracts/accounts.star"));
    [client, alice] = await Promise.all([devnet.client(), devnet.signer("alice")]);
  });
  after(() => devnet.stop());

  test("a key works within its scope until it is revoked", async () => {
    const clerk = await add("clerk", { methods: [method], reads: ["home/accounts/of/"] });
    const books = await add("books", { reads: ["home/accounts/memo/"] });
    const call = { ...terms, id: "paid", signers: [clerk] };
    assert.deepEqual(actors(await client.call(call, patient)), ["alice/clerk"]);
    assert.deepEqual(await client.read(clerk, ["home/accounts/of/alice"], patient), [5n]);
    await assert.rejects(client.read(clerk, ["home/accounts/memo/paid"], patient), { code: "unauthorized" });
    await assert.rejects(client.call({ ...terms, signers: [books] }, patient), { kind: "invalid", code: "unauthorized" });
    assert.equal((await collect(client.history(clerk, "home"))).length, 1);
    assert.equal((await collect(client.history(books, "home"))).length, 0);
    assert.equal((await client.delegates(alice, "home", patient)).map(({ name }) => name).join(), "books,clerk");
    await assert.rejects(client.revokeDelegate(clerk, "home", books.publicKey, patient), { code: "unauthorized" });
    await assert.rejects(add("empty", {}), { kind: "invalid" });

    const following = client.history(clerk, "home", { follow: true });
    await following.next();
    const ended = assert.rejects(following.next(), { code: "unauthorized" });
    await client.revokeDelegate(alice, "home", clerk.publicKey, patient);
    await ended;
    await assert.rejects(client.call(call, patient), { kind: "unknown", code: "unauthorized" });
  });

  test("paired keys sign together, through the inbox or in a file that the command line signs too", async () => {
    const maker = await add("maker", { methods: [method], paired: true });
    await devnet.cli("delegate", "add", "checker", "--as", "alice", "--method", method, "--paired", "--expires", "1h");
    const checker = await loadSigner("alice", join(devnet.dir, "members/alice/checker.key"));
    const both = ["alice/checker", "alice/maker"];
    await assert.rejects(client.call({ ...terms, signers: [maker] }, patient), /needs a second key/);
    const { draft } = await client.send(maker, prepare(), patient);
    assert.deepEqual(draft.missing, ["alice"]);
    await assert.rejects(client.submit(draft, [maker], patient), { code: "unsigned" });
    assert.deepEqual(actors(await client.submit(draft, [checker], patient)), both);

    const file = join(devnet.scratch, "draft");
    writeFileSync(file, prepare().toBytes());
    await devnet.cli("sign", file, "--as", "alice/checker");
    const passed = Draft.parse(client.trust, readFileSync(file));
    await assert.rejects(passed.countersign(checker), /nothing to countersign/);
    await passed.countersign(maker);
    assert.deepEqual(actors(await client.submit(passed, [checker], patient)), both);
    writeFileSync(file, passed.toBytes());
    assert.match(await devnet.cli("submit", file), /alice\/maker/);

    const made = async (key: Signer) => {
      const draft = prepare();
      await draft.sign(key);
      return draft;
    };
    const approved = await made(maker);
    await approved.countersign(checker);
    assert.deepEqual(actors(await client.submit(approved, [alice], patient)), ["alice/maker"]);
    assert.deepEqual((await client.send(checker, await made(maker), patient)).draft.missing, []);
    const orphan = await made(maker);
    await orphan.countersign(checker);
    await client.revokeDelegate(alice, "home", maker.publicKey, patient);
    assert.deepEqual(actors(await client.submit(orphan, [alice], patient)), ["alice/checker"]);
  });
});
