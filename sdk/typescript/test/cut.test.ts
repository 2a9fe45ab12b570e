import assert from "node:assert/strict";
import { generateKeyPairSync } from "node:crypto";
import { cp, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { BeyondCutError, CalltreeError, createSigner, Draft, LostCursorError, Trust, UnacceptedError } from "../src/index.js";
import { collect, Devnet, inRepository, run } from "./devnet.js";

const patient = { patienceMs: 120_000, timeoutMs: 120_000 };
const program = inRepository("bin/calltree");
const balance = "home/accounts/of/alice";

/** One ledger, which can lose all that it has done since a backup. */
async function start(t: TestContext) {
  const devnet = new Devnet();
  t.after(() => devnet.stop());
  await devnet.start("--ledgers", "home", "--members", "alice", "--seats", "4");
  await devnet.cli("devnet", "deploy", "home", inRepository("sdk/typescript/test/contracts/accounts.star"));
  const [client, alice] = await Promise.all([devnet.client(), devnet.signer("alice")]);
  const folders = [0, 1, 2, 3].map((seat) => join(devnet.dir, "validators", `home-v${seat}`));
  const [backup, file] = [join(devnet.scratch, "backup.tar.gz"), join(devnet.scratch, "home.cut")];
  const pay = (id: string, by = client) =>
    by.call({ id, method: "home/accounts.pay", args: { to: "alice", amount: 1 }, signers: [alice] }, patient);
  const backUp = async () => {
    await devnet.cli("health", "--wait", "1m");
    await devnet.cli("devnet", "stop", "home", "0");
    await run(program, ["validator", "backup", folders[0] ?? "", backup]);
    await devnet.cli("devnet", "recover", "home");
  };
  const reopen = async () => {
    const proposal = join(devnet.scratch, "reopen.proposal");
    await devnet.cli("devnet", "recover", "home");
    // A closed ledger is never healthy, so this is what waits for its validators. They refuse while they are catching up.
    const propose = (tries: number): Promise<unknown> =>
      devnet.cli("propose", "reopen", "home", "--validator", folders[0] ?? "", "--out", proposal).catch((error: unknown) => {
        if (tries === 0 || !/only \d validators of home answered/.test(String(error))) throw error;
        return setTimeout(200).then(() => propose(tries - 1));
      });
    await propose(300);
    await devnet.cli("devnet", "approve", proposal);
    await devnet.cli("enact", proposal);
    await rm(proposal);
    await devnet.cli("health", "--wait", "1m");
  };
  /** Returns the cut's file, once the ledger is open again. */
  const lose = async () => {
    await devnet.cli("devnet", "kill", "home", "all");
    await Promise.all(folders.map((folder) => rm(join(folder, "data"), { recursive: true })));
    await run(program, ["recover", ...folders, "--from", backup, "--cut", file]);
    await devnet.cli("accept", file, "--none");
    await reopen();
    return readFile(file, "utf8");
  };
  /** Returns another cut from the same backup, which copies of the keys sign. */
  const signRival = async () => {
    await devnet.cli("devnet", "kill", "home", "all");
    const copies = folders.map((_, seat) => join(devnet.dir, "validators", `copy-${seat}`));
    const filter = (path: string) => !path.endsWith("/data");
    await Promise.all(folders.map((folder, seat) => cp(folder, copies[seat] ?? "", { recursive: true, filter })));
    await run(program, ["recover", ...copies, "--from", backup, "--cut", `${file}.rival`]);
    await Promise.all(copies.map((copy) => rm(copy, { recursive: true })));
    return readFile(`${file}.rival`, "utf8");
  };
  const supersede = async () => {
    await devnet.cli("devnet", "kill", "home", "all");
    await run(program, ["recover", ...folders, "--cut", `${file}.third`, "--supersede", `${file}.rival`]);
    await devnet.cli("accept", `${file}.third`, "--none");
    await reopen();
    return readFile(`${file}.third`, "utf8");
  };
  return { devnet, client, alice, pay, backUp, lose, signRival, supersede };
}

test("a member learns what a cut has lost, and no reader skips or repeats an entry", async (t) => {
  const { devnet, client, alice, pay, backUp, lose } = await start(t);
  const ids = async (from?: string) => (await collect(client.history(alice, "home", { from }))).flatMap((e) => e.event?.id ?? []);
  const kept = (await pay("kept")).statement;
  await backUp();
  /** Returns a follower that stands after an event, within its first stretch. */
  const followTo = async (id: string, by = client) => {
    const follower = by.history(alice, "home", { follow: true, signal: AbortSignal.timeout(300_000) });
    while ((await follower.next()).value?.event?.id !== id);
    return follower;
  };
  const unharmed = await followTo("kept");
  let lost = kept;
  for (let n = 0; n < 5; n++) lost = (await pay(`lost-${n}`)).statement;
  const [harmed, unaware] = [await followTo("lost-4"), await followTo("lost-4", await devnet.client())];
  const sender = await devnet.client();
  const draft = Draft.prepare(sender.trust, { method: "home/accounts.pay", signers: ["alice"], contractVersion: 1 });
  const stoppedAt = Date.now();
  await lose();

  // The first has left before its client learns of the cut.
  await assert.rejects(sender.send(alice, draft, patient), { kind: "unknown", code: "unaccepted_cut" });
  await assert.rejects(sender.send(alice, draft, patient), { kind: "refused", code: "unaccepted_cut" });

  const refusal: unknown = await pay("early").catch((error: unknown) => error);
  assert.ok(refusal instanceof CalltreeError && refusal.code === "unaccepted_cut" && refusal.cause instanceof UnacceptedError);
  await assert.rejects(client.read(alice, [balance]), { kind: "refused", code: "unaccepted_cut" });
  await assert.rejects(unaware.next(), { code: "unaccepted_cut" });
  await assert.rejects((await devnet.client()).renew(lost.receipt()), { kind: "rejected", code: "beyond_cut" });
  assert.throws(() => client.trust.verify(lost.receipt()), BeyondCutError);

  client.trust.accept(refusal.cause.file);
  assert.equal((await client.status(alice, { ledger: "home", id: "early" })).status, "unknown");
  const news: string[] = [];
  let latest = kept;
  for (let n = 0; latest.height < lost.height + 10n; n++) {
    news.push(`new-${n}`);
    latest = (await pay(`new-${n}`)).statement;
  }
  const renewed = await client.renew(kept.receipt());
  const checkpoints = [client.trust.checkpoint(), await readFile(join(devnet.dir, "checkpoint.json"), "utf8")];
  for (const trust of checkpoints.map((text) => Trust.fromCheckpoint(text))) {
    assert.equal(trust.verify(renewed).outcome?.id, "kept");
    assert.equal(trust.verify(latest.receipt()).next, latest.next);
    assert.throws(() => trust.verify(lost.receipt()), BeyondCutError);
  }
  const stranger = await Trust.load(devnet.genesis);
  assert.throws(() => stranger.verify(latest.receipt()), UnacceptedError);
  assert.equal(stranger.verify(renewed).outcome?.id, "kept");

  const { file } = refusal.cause;
  const forged = JSON.parse(file) as { handovers: { signers: number }[] };
  for (const handover of forged.handovers) handover.signers ^= 0b1001;
  assert.throws(() => stranger.accept(JSON.stringify(forged)), /the cut is not signed by 3/);

  assert.deepEqual(await ids(), ["kept", ...news]);
  const gone: unknown = await ids(lost.next).catch((error: unknown) => error);
  assert.ok(gone instanceof LostCursorError && gone.code === "foreign_cursor");
  assert.deepEqual(await ids(gone.resume), news);
  await assert.rejects(ids("2.1.0123456789abcdef"), { code: "foreign_cursor", resume: "1.0@1" }); // As if the cut had kept a fork.
  // A program with nothing else to do must live to be told.
  const lone = `import { Client, loadSigner, Trust } from ${JSON.stringify(import.meta.resolve("../src/index.js"))};
    const [checkpoint, key, from] = process.argv.slice(1);
    const reader = new Client({ trust: await Trust.load(checkpoint) }).history(await loadSigner("alice", key), "home", { from });
    await reader.next().catch((error) => console.log(error.resume));`;
  const files = ["checkpoint.json", "members/alice.key"].map((name) => join(devnet.dir, name));
  const { stdout } = await run(process.execPath, ["--input-type=module", "--eval", lone, ...files, lost.next]);
  assert.equal(stdout.trim(), gone.resume);
  for (const from of [lost.next, lost.height])
    await assert.rejects(client.statement(alice, balance, { from }).next(), LostCursorError);
  await assert.rejects(client.statement(alice, balance, { to: lost.height }).next(), LostCursorError);
  await assert.rejects(client.statement(alice, balance, { from: 1n, to: lost.height }).next(), { resume: "2.0@1" });
  const [sheet] = await collect(client.statement(alice, balance, { from: gone.resume, to: `${latest.height}@1` }));
  assert.deepEqual([sheet?.opening, sheet?.changes.map(({ id }) => id)], [1n, news]);
  assert.deepEqual((await collect(client.statement(alice, balance, { from: sheet?.to.cursor })))[0]?.changes, []);

  t.mock.method(Date, "now", () => stoppedAt);
  await assert.rejects(harmed.next(), LostCursorError);
  assert.equal((await unharmed.next()).value?.outcome?.id, "new-0");
  await unharmed.return();
});

test("a cut suspends a delegate, which signs under that cut once it has been added again", async (t) => {
  const { client, alice, backUp, lose } = await start(t);
  const clerk = createSigner("alice", generateKeyPairSync("ed25519").privateKey);
  const [method, expires] = ["home/accounts.pay", new Date(Date.now() + 3600_000)];
  const add = () =>
    client.addDelegate(alice, "home", { name: "clerk", publicKey: clerk.publicKey, methods: [method], expires }, patient);
  const suspended = async () => (await client.delegates(alice, "home", patient)).map((delegate) => delegate.suspended);
  const terms = { method, args: { to: "alice", amount: 1 } };
  await add();
  const early = Draft.prepare(client.trust, { ...terms, signers: ["alice"] });
  await early.sign(alice);
  await backUp();
  client.trust.accept(await lose());
  assert.deepEqual(await suspended(), [true]);
  await assert.rejects(early.countersign(clerk), /not prepared under cut/);
  await assert.rejects(client.call({ ...terms, signers: [clerk] }, patient), { code: "unauthorized" });
  await add();
  assert.deepEqual(await suspended(), [false]);
  assert.equal((await client.call({ ...terms, signers: [clerk] }, patient)).status, "committed");
});

test("nothing runs for a client that has accepted a rival of the ledger's cut", async (t) => {
  const { devnet, client, alice, pay, backUp, lose, signRival, supersede } = await start(t);
  await backUp();
  const [rival, entered] = [await signRival(), await lose()];
  const misled = await devnet.client();
  misled.trust.accept(rival);
  await assert.rejects(pay("misled", misled), { code: "unaccepted_cut", message: /rival/ });
  assert.throws(() => misled.trust.accept(entered), /--supersede/);
  client.trust.accept(entered);
  assert.equal((await client.status(alice, { ledger: "home", id: "misled" })).status, "unknown");

  // Once both are superseded, a cursor of the rival's resumes where the rivals began.
  const began = (misled.trust.latestCut("home")?.kept ?? 0n) + 1n;
  await pay("later");
  misled.trust.accept(await supersede());
  const reader = await devnet.client({ trust: Trust.fromCheckpoint(misled.trust.checkpoint()) });
  await assert.rejects(reader.history(alice, "home", { from: "9999.0@1" }).next(), { resume: `${began}.0@2` });
});

test("no signature from before a cut starts after it, and no id that it has revived is signed again", async (t) => {
  const { devnet, client, alice, pay, backUp, lose } = await start(t);
  const terms = { method: "home/accounts.pay", args: { to: "alice", amount: 1 }, signers: ["alice"], contractVersion: 1 };
  const signed = async (id: string) => {
    const draft = Draft.prepare(client.trust, { ...terms, id });
    await draft.sign(alice);
    return draft;
  };
  const [kept, withdrawn, waiting] = [await signed("kept"), await signed("withdrawn"), await signed("waiting")];
  await client.submit(kept, [], patient);
  await backUp();
  await client.withdraw(alice, withdrawn, patient);
  const file = await lose();
  client.trust.accept(
    file,
    ["kept", "withdrawn"].map((id) => ({ root: "home", submitter: "alice", id })),
  );

  assert.equal((await client.submit(kept, [], patient)).status, "committed");
  await assert.rejects(client.submit(withdrawn, [], patient), { kind: "refused", code: "other_cut" });
  await assert.rejects(client.submit(waiting, [alice], patient), { kind: "refused", code: "other_cut" });
  await assert.rejects(waiting.sign(alice), /prepare it again/);
  await assert.rejects(client.send(alice, waiting, patient), { kind: "invalid", code: "other_cut" });
  assert.equal((await pay("waiting")).status, "committed");

  const restarted = await devnet.client({ trust: Trust.fromCheckpoint(client.trust.checkpoint()) });
  await assert.rejects(pay("withdrawn", restarted), { kind: "rejected", code: "rejected_before_cut" });
  assert.equal((await pay("kept", restarted)).status, "committed");
  await assert.rejects(signed("withdrawn"), /not signed again/);
  const unaware = Draft.parse(await Trust.load(devnet.genesis), (await signed("later")).toBytes());
  await assert.rejects(unaware.sign(alice), /has not been accepted here/);

  // The command line bars the same ids in its checkpoint.
  const outcomes = join(devnet.scratch, "outcomes.csv");
  await writeFile(outcomes, "id,outcome\nrevived,rejected\n");
  await devnet.cli("accept", "home", "--outcomes", outcomes);
  const ofFolder = await devnet.client({ trust: await Trust.load(join(devnet.dir, "checkpoint.json")) });
  await assert.rejects(pay("revived", ofFolder), { code: "rejected_before_cut" });
  assert.deepEqual(await client.read(alice, [balance]), [2n]);
});

async function loseHead(t: TestContext, passed: boolean) {
  const { client, alice, pay, backUp, lose } = await start(t);
  let paid = 0;
  const payNext = async () => (await pay(`${paid++}-`.padEnd(64, "x"))).statement.height;
  await backUp();
  // The recovered ledger makes a few blocks of its own, which must not take it to the head.
  for (let n = 0; !passed && n < 100; n++) await payNext();
  let statement;
  do {
    await Promise.all(Array.from({ length: 500 }, payNext));
    statement = client.statement(alice, balance);
  } while (!(await statement.next()).value?.more);
  const [stoppedAt, lost] = [Date.now(), await payNext()];

  client.trust.accept(await lose());
  for (let height = await payNext(); passed && height < lost;) height = await payNext();
  t.mock.method(Date, "now", () => stoppedAt);
  await assert.rejects(statement.next(), LostCursorError);
}

test("a statement whose head a cut has lost ends as foreign, though the head is fresh", (t) => loseHead(t, true));

test("a statement ends as foreign while the recovered ledger is still lower than its head", (t) => loseHead(t, false));

test("a client follows validators that keep their keys to new addresses", async (t) => {
  const { client, alice, pay } = await start(t);
  const set = client.trust.validators("home");
  const validators = set.validators.map((one, n) => ({ ...one, apiAddress: set.validators.at(n - 1)?.apiAddress ?? "" }));
  const former = { ...set, validators };
  const { mock } = t.mock.method(client.trust, "validators", () => former);
  await assert.rejects(client.read(alice, [balance], { timeoutMs: 500 }), CalltreeError);
  mock.restore();
  assert.equal((await pay("moved")).statement.outcome?.id, "moved");
});
