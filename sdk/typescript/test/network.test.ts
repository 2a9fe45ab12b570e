import assert from "node:assert/strict";
import { generateKeyPairSync, randomBytes } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Call, CalltreeError, type Client, createSigner, Draft, type Signer, Trust } from "../src/index.js";
import { collect, Devnet } from "./devnet.js";

/** Far longer than anything should take. */
const patient = { patienceMs: 120_000, timeoutMs: 120_000 };
const most = 2n ** 63n - 1n;

for (const scheme of ["ed25519", "bls"]) {
  describe(`validators that certify with ${scheme}`, () => {
    const devnet = new Devnet();
    let client: Client;
    let alice: Signer, bob: Signer, carol: Signer, issuer: Signer, auditor: Signer;

    const send = (id: string, amount: bigint): Call => ({
      id,
      method: "home/token.send",
      args: { to: "bob", amount },
      signers: [alice],
    });
    const minted = async (through = client) => (await through.read(bob, ["away/wrapped/balance/bob"], patient))[0] as bigint;
    const founding = () => Trust.load(devnet.genesis);

    before(async () => {
      await devnet.startBridge("--scheme", scheme);
      client = await devnet.client();
      [alice, bob, carol] = await Promise.all([devnet.signer("alice"), devnet.signer("bob"), devnet.signer("carol")]);
      [issuer, auditor] = await Promise.all([devnet.signer("issuer"), devnet.signer("auditor")]);
      await client.call({ method: "home/token.issue", args: { to: "alice", amount: most }, signers: [issuer] }, patient);
    });
    after(() => devnet.stop());

    test("settle a deal across two ledgers, to the last of 63 bits, and only once", async () => {
      const amount = 2n ** 62n + 1n;
      for (let time = 0; time < 2; time++) {
        const outcome = await client.call(send("first", amount), patient);
        assert.deepEqual([outcome.status, outcome.applied], ["committed", true]);
        assert.deepEqual(outcome.result, { locked: amount, minted: amount });
        assert.deepEqual(
          outcome.segments.map((segment) => segment.method),
          ["home/token.send", "away/wrapped.mint"],
        );
      }
      const keys = ["away/wrapped/supply", "home/token/balance/alice", "home/notes/alice/none", "home/token/locked"];
      assert.deepEqual(await client.read(alice, keys, patient), [amount, most - amount, undefined, amount]);
      await assert.rejects(client.call(send("first", 1n), patient), {
        kind: "invalid",
        code: "id_reused",
        reason: /already used the id .* committed in block/,
      });
    });

    test("take one signature from each party for calls that are made together", async () => {
      let uses = 0;
      const counted = (signer: Signer): Signer => ({ ...signer, sign: (message) => (uses++, signer.sign(message)) });
      const signers = [counted(alice), counted(bob)];
      const write = (id: string) =>
        client.call({ id, method: "home/notes.write", args: { key: id, text: id }, signers }, patient);
      await Promise.all(Array.from({ length: 70 }, (_, n) => write(`together-${n}`)));
      assert.equal(uses, 4);
    });

    test("say where and why a call was rejected", async () => {
      const call = {
        id: "no",
        method: "home/notes.copy",
        args: { key: "k", text: "never", to: "away/notes.refuse" },
        signers: [alice],
      };
      const expected = {
        kind: "rejected",
        code: "unwanted",
        ledger: "away",
        method: "away/notes.refuse",
        reason: "never",
        id: "no",
      };
      await assert.rejects(client.call(call, patient), expected);
      await assert.rejects(client.wait(alice, { ledger: "home", id: "no" }, patient), { code: "unwanted" });
      assert.deepEqual(await client.read(alice, ["home/notes/alice/k"], patient), [undefined]);
      await assert.rejects(client.call({ ...call, method: "abroad/notes.copy" }), {
        code: "not_found",
        message: /only away, home/,
      });
    });

    test("do not reject for good a call that expires too far ahead for now", async (t) => {
      t.mock.timers.enable({ apis: ["Date"], now: Date.now() + 7 * 24 * 3600_000 });
      const draft = Draft.prepare(client.trust, { ...send("early", 1n), signers: ["alice"], contractVersion: 0 });
      t.mock.timers.reset();
      const expected = { kind: "unknown", code: "invalid", message: /hours ahead/, expires: draft.expires };
      await assert.rejects(client.submit(draft, [alice], patient), expected);
    });

    test("rehearse a call, changing nothing", async () => {
      const before = await minted();
      const outcome = await client.call({ ...send("dry", 5n), dryRun: true }, patient);
      assert.equal(outcome.status, "rehearsed");
      assert.deepEqual(outcome.segments[0]?.holds.find((hold) => hold.key.endsWith("alice"))?.amount, -5n);
      assert.equal(await minted(), before);
      const args = { key: "dry", text: "unseen", to: "away/notes.write" };
      const { segments } = await client.call({ method: "home/notes.copy", args, signers: [alice], dryRun: true }, patient);
      assert.equal(segments[1]?.holds[0]?.key, "away/notes/alice/dry");
    });

    test("take a draft that the command line and the SDK have signed in turn", async () => {
      const file = join(devnet.scratch, "deal.call");
      const terms = { id: "both", method: "home/notes.agree", args: { other: "bob" }, signers: ["alice", "bob", "carol"] };
      await writeFile(file, Draft.prepare(client.trust, terms).toBytes());
      await devnet.cli("sign", file, "--as", "bob");
      const draft = Draft.parse(client.trust, await readFile(file));
      await assert.rejects(client.submit(draft, [alice]), { kind: "refused", code: "unsigned", message: /not signed by carol/ });
      await draft.sign(carol);
      const waiting = client.wait(bob, { ledger: "home", submitter: "alice", id: "both" }, patient);
      const saved = await client.submit(draft, [alice], { ...patient, until: "saved" });
      assert.deepEqual([saved.intent, (await waiting).intent], [draft.intent, draft.intent]);
    });

    test("take a P-256 signer, and name a signer that fails", async () => {
      const { privateKey } = generateKeyPairSync("ec", { namedCurve: "P-256" });
      const dave = createSigner("dave", privateKey);
      const [member, proposal] = [join(devnet.scratch, "dave.json"), join(devnet.scratch, "dave.proposal")];
      await writeFile(member, JSON.stringify({ name: "dave", publicKey: Buffer.from(dave.publicKey).toString("base64") }));
      await devnet.cli("propose", "member", "home", member, "--out", proposal);
      await devnet.cli("devnet", "approve", proposal);
      await devnet.cli("enact", proposal);
      const call = { method: "home/notes.agree", args: { other: "dave" }, signers: [dave] };
      assert.equal((await client.call(call, patient)).status, "committed");
      const unplugged = { ...dave, sign: () => Promise.reject(new Error("the HSM is unplugged")) };
      await assert.rejects(client.call({ ...call, signers: [unplugged] }), {
        kind: "refused",
        code: "signer",
        message: /unplugged/,
      });
    });

    test("take more calls at once than the window holds, and list them in order from any cursor", async () => {
      const ids = Array.from({ length: 2200 }, (_, n) => `n${n}`);
      const write = (id: string) => ({ id, method: "home/notes.write", args: { key: id, text: id }, signers: [issuer] });
      await Promise.all(ids.map((id) => client.call(write(id), patient)));
      const values = await client.read(
        issuer,
        ids.map((id) => `home/notes/issuer/${id}`),
        patient,
      );
      assert.deepEqual(
        values,
        ids.map((text) => ({ text })),
      );

      const entries = await collect(client.history(issuer, "home"));
      assert.deepEqual(entries.flatMap((entry) => entry.event?.id ?? []).sort(), ids.sort());
      const rest = await collect(client.history(issuer, "home", { from: entries[999]?.next }));
      assert.deepEqual(
        rest.map((entry) => entry.next),
        entries.slice(1000).map((entry) => entry.next),
      );
    });

    test("stream events as they happen", async () => {
      const from = (await collect(client.history(alice, "away"))).at(-1)?.next;
      const stop = new AbortController();
      const events = client.history(alice, "away", { from, follow: true, signal: stop.signal });
      const [{ value }] = await Promise.all([events.next(), client.call(send("live", 7n), patient)]);
      assert.deepEqual([value?.event?.id, value?.event?.name, value?.event?.data], ["live", "minted", { to: "bob", amount: 7n }]);
      const next = events.next();
      stop.abort();
      await assert.rejects(next, CalltreeError);
    });

    test("show a member nothing of another's", async () => {
      const deal = { ledger: "home", submitter: "alice", id: "first" };
      const ids = async (signer: Signer, ledger: string, everyone = false) =>
        (await collect(client.history(signer, ledger, { everyone }))).map((entry) => (entry.outcome ?? entry.event)?.id);
      assert.equal((await client.status(auditor, deal, patient)).status, "committed");
      assert.ok((await ids(auditor, "away", true)).includes("first"));

      const denied = { kind: "rejected", code: "unauthorized" };
      assert.equal((await client.status(carol, deal, patient)).status, "unknown");
      assert.deepEqual([await ids(carol, "home"), await ids(carol, "away")], [["both"], []]);
      await assert.rejects(client.wait(carol, deal, { timeoutMs: 500 }), { kind: "unknown", code: "pending" });
      await assert.rejects(ids(carol, "home", true), denied);
      await assert.rejects(client.read(carol, ["home/token/balance/alice"], patient), denied);
      const impostor = { ...carol, name: "alice" };
      await assert.rejects(client.read(impostor, ["home/token/balance/alice"], patient), denied);
      await assert.rejects(client.call({ ...send("first", 2n ** 62n + 1n), signers: [impostor] }, patient), {
        kind: "unknown",
        code: "unauthorized",
      });
    });

    test("are not spoken to under another key", async () => {
      const misled = await devnet.client();
      const { validators } = misled.trust.validators("home");
      const addresses = validators.map((validator) => validator.apiAddress);
      validators.forEach((validator, seat) => (validator.apiAddress = addresses.at(seat - 1) ?? ""));
      await assert.rejects(misled.call(send("misled", 1n), { timeoutMs: 3000 }), { message: /does not hold node key/ });
      assert.equal((await client.status(alice, { ledger: "home", id: "misled" }, patient)).status, "unknown");
    });

    test("refuse a call that needs a cut-off ledger, and commit the same id after it", async () => {
      await devnet.cli("devnet", "isolate", "away");
      const refusal = { kind: "refused", code: "unavailable", ledger: "away" };
      await assert.rejects(client.call(send("cut", 1n), { ...patient, patienceMs: 0 }), refusal);
      const retrying = client.call(send("cut", 1n), patient);
      await devnet.cli("devnet", "heal");
      assert.ok((await retrying).attempt > 1);
    });

    for (const fault of ["kill SEAT", "pause SEAT", "lie SEAT forge", "lie SEAT censor"]) {
      test(`are left when two fail: ${fault}`, async (t) => {
        t.mock.method(Math, "random", () => 0); // A new client then tries the seats in order.
        const [before, victim] = [await minted(), await devnet.client()];
        for (const seat of "01") await devnet.cli("devnet", ...fault.replace("SEAT", `home ${seat}`).split(" "));
        if (fault.startsWith("lie")) await devnet.cli("health", "--wait", "1m");
        const ids = [1, 2, 3].map((n) => `${fault.replaceAll(" ", "-")}-${n}`);
        for (const outcome of await Promise.all(ids.map((id) => victim.call(send(id, 10n), patient)))) {
          assert.deepEqual(outcome.result, { locked: 10n, minted: 10n });
        }
        assert.equal(await minted(victim), before + 30n);
        const committed = (await collect(victim.history(alice, "home"))).filter((entry) => entry.outcome?.status === "committed");
        assert.deepEqual(
          committed
            .slice(-3)
            .map((entry) => entry.outcome?.id)
            .sort(),
          ids,
        );
        await devnet.cli("devnet", "recover", "home");
        await devnet.cli("health", "--wait", "1m");
      });
    }

    test("give receipts that both sides verify from the genesis, across a rotation of every seat", async () => {
      const early = await client.call(send("early", 1n), patient);
      for (const seat of "0123456") await devnet.cli("devnet", "rotate", "home", seat);
      const checkpoint = await Trust.load(join(devnet.dir, "checkpoint.json"));
      const seeds = {
        home: checkpoint
          .validators("home")
          .validators.slice(0, 1)
          .map((validator) => validator.apiAddress),
      };
      const late = await (await devnet.client({ seeds })).call(send("late", 1n), patient);
      assert.equal(late.statement.epoch, 7n);

      const file = join(devnet.scratch, "deal.receipt");
      const renewer = await devnet.client({ seeds });
      assert.throws(() => checkpoint.verify(early.statement.receipt()), /has no anchor/);
      for (const { id, statement } of [early, late]) {
        assert.equal((await founding()).verify(statement.receipt()).outcome?.id, id);
        const renewed = await renewer.renew(statement.receipt(), patient);
        assert.equal(renewed === statement.receipt(), id === "late");
        assert.equal(checkpoint.verify(renewed).outcome?.id, id);
        await writeFile(file, renewed);
        assert.match(await devnet.cli("verify", file), new RegExp(id));
      }
      const own = join(devnet.scratch, "go.receipt");
      await devnet.cli("call", "home/token.send", '{"to":"bob","amount":1}', "--as", "alice", "--id", "go", "--receipt", own);
      assert.equal((await founding()).verify(await readFile(own, "utf8")).outcome?.id, "go");

      // No founder is left, so only the newcomers can give the history from before they came.
      const reader = await devnet.client({ trust: checkpoint });
      const committed = async (from?: string) =>
        (await collect(reader.history(alice, "home", { from }))).flatMap(({ outcome, epoch }) =>
          outcome?.status === "committed" ? [[outcome.id, epoch]] : [],
        );
      const since = [
        ["late", 7n],
        ["go", 7n],
      ];
      assert.deepEqual(await committed(early.statement.next), since);
      const whole = await committed();
      assert.deepEqual([whole[0], ...whole.slice(-3)], [["first", 0n], ["early", 0n], ...since]);
    });

    test("reject a cursor that is older than what they keep, and give the rest without one", async () => {
      for (const seat of "0123456") {
        const settings = join(devnet.dir, "validators", `away-v${seat}`, "validator.toml");
        await writeFile(settings, (await readFile(settings, "utf8")).replace(/archive_mib = \d+/, "archive_mib = 1"));
      }
      await devnet.cli("devnet", "kill", "away", "all");
      await devnet.cli("devnet", "recover", "away");
      const args = { key: "filler", text: randomBytes(45_000).toString("base64") }; // It does not compress.
      const write = (id: string) => client.call({ id, method: "away/notes.write", args, signers: [carol] }, patient);
      const dropped = await write("dropped");
      const ids = Array.from({ length: 40 }, (_, n) => `filler-${n}`);
      for (const id of ids) await write(id);

      const pruned = { kind: "rejected", code: "pruned" };
      const listed = async (from?: string) =>
        (await collect(client.history(carol, "away", { from }))).flatMap(({ outcome }) => outcome?.id ?? []);
      // A retention spares the blocks after the third-newest checkpoint, so it takes a few more of those.
      const follow = async () => {
        for (const end = Date.now() + patient.timeoutMs; Date.now() < end;) {
          await sleep(500);
          assert.deepEqual(await listed(dropped.statement.next), ids);
        }
      };
      await assert.rejects(follow(), pruned);
      const kept = await listed();
      // History has a call's text four times: as its argument, its result, and the old and the new value.
      assert.ok(4 * kept.length >= 15 && kept.length < ids.length, `${kept.length} outcomes are kept`);
      assert.deepEqual(kept, ids.slice(-kept.length));
    });

    test("leave a call in doubt, with its id, if the wait ends first", async () => {
      const impatient = await devnet.client();
      await devnet.cli("devnet", "pause", "away", "all");
      const call = { id: "doubt", method: "away/wrapped.redeem", args: { to: "bob", amount: 1n }, signers: [bob] };
      const doubt = { kind: "unknown", code: "pending", id: "doubt" };
      await assert.rejects(impatient.call(call, { timeoutMs: 300 }), doubt);
      await assert.rejects(impatient.call(call, { signal: AbortSignal.abort() }), { kind: "refused" });
      await assert.rejects(impatient.read(bob, ["away/wrapped/supply"], { timeoutMs: 300 }), {
        kind: "refused",
        code: "unavailable",
      });
      const waiting = impatient.call(call);
      setTimeout(() => impatient.close(), 100);
      await assert.rejects(waiting, { ...doubt, message: /closed/ });
    });
  });
}
