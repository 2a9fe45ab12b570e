import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { ChangePageSchema } from "../src/gen/calltree/v1/api_pb.js";
import type { ChangedBlock, Client, Signer } from "../src/index.js";
import { Relay } from "../src/relay.js";
import { Sources } from "../src/sources.js";
import { collect, Devnet, inRepository } from "./devnet.js";

const patient = { patienceMs: 120_000, timeoutMs: 120_000 };
const devnet = new Devnet();
let alice: Signer, bob: Signer, client: Client;

const call = (id: string, method: string, args: object) => client.call({ id, method, args, signers: [alice] }, patient);
const pay = (id: string, to: string) => call(id, "home/accounts.pay", { to, amount: 5 });
const deals = async (blocks: AsyncIterable<ChangedBlock>) => (await collect(blocks)).flatMap((block) => block.deals);
const deploy = (name: string) =>
  devnet.cli("devnet", "deploy", "home", inRepository(`sdk/typescript/test/contracts/${name}.star`));
const now = async (signer: Signer) => (await collect(client.changes(signer, "home", { from: "now" }))).at(-1)?.at.cursor;

before(async () => {
  await devnet.start("--ledgers", "home", "--members", "alice,bob", "--observers", "1", "--scheme", "ed25519");
  await deploy("accounts");
  [alice, bob, client] = await Promise.all([devnet.signer("alice"), devnet.signer("bob"), devnet.client()]);
  for (const [id, to] of Object.entries({ one: "bob", own: "alice", two: "bob" })) await pay(id, to);
  for (const seat of ["5", "6"]) await devnet.cli("devnet", "lie", "home", seat, "mislead");
});
after(() => devnet.stop());

test("a payee gets its own changes whole from a ledger with two liars, and only signers get arguments", async () => {
  const observed = await devnet.client({ observers: { home: "home-o0" } });
  const readers = Array.from({ length: 10 }, () => client.changes(bob, "home"));
  for (const blocks of [...readers, observed.changes(bob, "home"), observed.changes(bob, "home", { observerAlone: true })]) {
    assert.deepEqual(
      (await deals(blocks)).map(({ id, call, records, postings, events }) => [
        id,
        call,
        records[0]?.key,
        postings,
        events.length,
      ]),
      [
        ["one", undefined, "home/accounts/memo/one", [{ key: "home/accounts/of/bob", amount: 5n, balance: 5n }], 1],
        ["two", undefined, "home/accounts/memo/two", [{ key: "home/accounts/of/bob", amount: 5n, balance: 10n }], 1],
      ],
    );
  }
  const versions = await deals(client.versions(alice, "home/accounts/memo/own"));
  assert.deepEqual(
    versions.map(({ call, records }) => [call?.args, records[0]?.value]),
    [[{ to: "alice", amount: 5n }, { members: ["alice", "alice"] }]],
  );
});

test("a follower resumes from a cursor, learns of new rules, and gets blocks that take several pages", async () => {
  const from = await now(alice);
  await deploy("notes");
  const text = "x".repeat(60_000);
  const calls = Array.from({ length: 8 }, (_, n) => call(`note-${n}`, "home/notes.write", { key: `${n}`, text }));
  const seen: ChangedBlock[] = [];
  for await (const block of client.changes(alice, "home", {
    from,
    follow: true,
    signal: AbortSignal.timeout(patient.timeoutMs),
  })) {
    seen.push(block);
    if (seen.flatMap(({ deals }) => deals).length === calls.length) break;
  }
  await Promise.all(calls);
  assert.ok(seen.some(({ listAgain }) => listAgain === "rules_changed"));
  const written = seen.flatMap(({ deals }) => deals).map(({ id, records }) => [id, records[0]?.value] as const);
  assert.deepEqual(new Map(written), new Map(calls.map((_, n) => [`note-${n}`, { text }])));
});

test("the changes from a listing's cursor tell of new rules, and those from the beginning do not", async () => {
  const from = (await collect(client.list(alice, "home/accounts/"))).at(-1)?.at.cursor;
  await deploy("accounts");
  const reasons = async (options: { from?: string }) =>
    (await collect(client.changes(alice, "home", options))).flatMap(({ listAgain }) => listAgain ?? []);
  assert.deepEqual([await reasons({ from }), await reasons({})], [["rules_changed"], []]);
});

test("a cursor of another history is refused", async () => {
  const from = (await now(bob))?.replace(/\.[0-9a-f]{16}/, ".0123456789abcdef");
  await assert.rejects(collect(client.changes(bob, "home", { from })), { kind: "rejected", code: "foreign_cursor" });
});

// Seats that have retired, or those of a ledger that has since grown, can all agree on a page. They cannot certify its blocks.
test("no change is taken from a block that has no certificate", async (t) => {
  const page = create(ChangePageSchema, { blocks: [{ height: 1_000_000n, deals: [{}] }], next: { height: 1_000_001n } });
  const stop = new AbortController();
  t.mock.method(Relay.prototype, "race", () => Promise.resolve({ page, full: false }));
  t.mock.method(Sources.prototype, "headers", () => {
    stop.abort();
    return Promise.reject(new Error("there is no such block"));
  });
  await assert.rejects(client.changes(bob, "home", { signal: stop.signal }).next(), { kind: "refused", code: "unavailable" });
});
