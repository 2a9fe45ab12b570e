import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import { Courier } from "../src/courier.js";
import { FaultSchema } from "../src/gen/calltree/v1/call_pb.js";
import { Draft } from "../src/index.js";
import { CertifiedStatement } from "../src/statement.js";
import { Devnet, inRepository } from "./devnet.js";

test("a root", async (t) => {
  const devnet = new Devnet();
  t.after(() => devnet.stop());
  await devnet.start("--ledgers", "home", "--members", "alice", "--seats", "4", "--scheme", "ed25519");
  await devnet.cli("devnet", "deploy", "home", inRepository("sdk/typescript/test/contracts/accounts.star"));
  const [client, alice] = await Promise.all([devnet.client(), devnet.signer("alice")]);
  const terms = { method: "home/accounts.pay", args: { to: "alice", amount: 1 } };

  await t.test("is not sent a real call in the place of a dry run", async () => {
    const draft = Draft.prepare(client.trust, { ...terms, signers: ["alice"], contractVersion: 1 });
    const options = { timeoutMs: 120_000, dryRun: true };
    await assert.rejects(client.submit(draft, [alice], options), { kind: "invalid" });
    await assert.rejects(client.call({ ...terms, signers: [alice] }, options), { kind: "invalid" });
  });

  await t.test("is sent no more calls once it has stopped", async (t) => {
    const pay = (id: string, patienceMs: number) =>
      client.call({ id, ...terms, signers: [alice] }, { patienceMs, timeoutMs: 120_000 });
    const deliver = t.mock.method(Courier.prototype, "deliver");
    await devnet.cli("devnet", "kill", "home", "all");
    const awaited = Array.from({ length: 70 }, (_, n) => pay(`early-${n}`, 120_000));
    while (deliver.mock.callCount() < 64) await sleep(50);
    await sleep(2500);
    awaited.push(pay("patient", 120_000));
    await assert.rejects(pay("hasty", 0), { kind: "refused", code: "unavailable" });
    await devnet.cli("devnet", "recover", "home");
    await Promise.all(awaited);
  });

  await t.test("may yet take a send that was over quota in format 5, or after an overload", async (t) => {
    const draft = Draft.prepare(client.trust, { ...terms, signers: ["alice"], contractVersion: 1 });
    const { statement } = await client.withdraw(alice, draft, { timeoutMs: 120_000 });
    const due: string[] = [];
    const answer = () => Promise.resolve({ fault: create(FaultSchema, { code: due.shift() }), statement });
    t.mock.method(Courier.prototype, "deliver", answer);
    const refusal = (kind: string, ...codes: string[]) => {
      due.push(...codes);
      return assert.rejects(client.send(alice, draft), { kind, code: "over_quota" });
    };
    await refusal("refused", "over_quota");
    await refusal("unknown", "overloaded", "over_quota");
    assert.ok(statement instanceof CertifiedStatement);
    statement.block.header.stateDigest = Uint8Array.of(...new Uint8Array(32), 5);
    await refusal("unknown", "over_quota");
  });

  await t.test("may yet take a send or a withdrawal that it has called overloaded", async (t) => {
    const fault = create(FaultSchema, { code: "overloaded", retryAfterMs: 60_000n });
    const draft = Draft.prepare(client.trust, { ...terms, signers: ["alice"], contractVersion: 1 });
    for (const change of ["send", "withdraw"] as const) {
      const wait = new AbortController();
      t.mock.method(Courier.prototype, "deliver", () => {
        wait.abort();
        return Promise.resolve({ fault });
      });
      await assert.rejects(client[change](alice, draft, { signal: wait.signal }), { kind: "unknown", code: "pending" });
    }
  });
});
