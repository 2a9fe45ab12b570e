/* eslint-disable @typescript-eslint/no-unsafe-class-instance-assignment -- The stand-ins have only what a flight uses. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { create, fromBinary, type MessageInitShape } from "@bufbuild/protobuf";
import type { Courier } from "../src/courier.js";
import { fly } from "../src/flight.js";
import { AnswerSchema, FaultSchema, OutcomeSchema, SignedCallSchema, Status } from "../src/gen/calltree/v1/call_pb.js";
import { Draft } from "../src/index.js";
import { ask } from "../src/query.js";
import { reasonOf } from "../src/reason.js";
import { foundingTrust, seededSigner } from "./vectors.js";
import type { CalltreeError, Statement } from "../src/results.js";
import { CertifiedStatement } from "../src/statement.js";

test("an old outcome does not answer a call that expires later", async (t) => {
  const draft = Draft.prepare(foundingTrust(), { method: "cash/bank.transfer", signers: ["alice"] });
  const intent = Buffer.from(draft.intent, "hex");
  const expiresMs = BigInt(draft.expires.getTime());
  const shown = [
    create(OutcomeSchema, { intent, status: Status.REJECTED, expiresMs: expiresMs - 1n }),
    create(OutcomeSchema, { intent, status: Status.COMMITTED, expiresMs }),
  ].map((value) => ({ leaf: { case: "outcome", value } }) as Statement);
  const deliver: Courier["deliver"] = ({ settle }) =>
    Promise.resolve(shown.map((each) => settle(each)).find(Boolean) ?? assert.fail());
  const courier = { deliver } as Courier;
  const signers = [seededSigner("alice")];
  const outcome = await fly({ courier, draft, signers, until: "saved", retryUntil: 0, signal: t.signal });
  assert.equal(outcome.status, "committed");
});

type Shown = MessageInitShape<typeof OutcomeSchema>;

/** Flies a signed draft with no key and no patience, to a ledger that shows some outcomes for each request. */
async function flyAgainst(show: (nonce: Uint8Array) => Shown[], signal: AbortSignal, dryRun = false, format = 6) {
  const draft = Draft.prepare(foundingTrust(), { method: "cash/bank.transfer", signers: ["alice"], dryRun });
  await draft.sign(seededSigner("alice"));
  const about: { intent: Uint8Array; expiresMs: bigint } = {
    intent: Buffer.from(draft.intent, "hex"),
    expiresMs: BigInt(draft.expires.getTime()),
  };
  const deliver: Courier["deliver"] = ({ signed, settle }) => {
    const { nonce } = fromBinary(SignedCallSchema, signed.value);
    const values = show(nonce).map((shown) => ({ ...create(OutcomeSchema, shown), ...about }));
    const block = { header: { stateDigest: new Uint8Array(33).fill(format) } };
    const statements = values.map((value, n) => ({ leaf: { case: "outcome", value }, height: BigInt(n), block }));
    const settled = statements.map((s) => settle(Object.setPrototypeOf(s, CertifiedStatement.prototype) as Statement));
    return Promise.resolve(settled.find(Boolean) ?? assert.fail());
  };
  return fly({ courier: { deliver } as Courier, draft, signers: [], until: "applied", retryUntil: 0, signal });
}

const refusal = { status: Status.REFUSED, attempt: 1, fault: { code: "conflict" } };

test("an old refusal is not final for a call that has committed since", async (t) => {
  const outcome = await flyAgainst(() => [refusal, { status: Status.COMMITTED, attempt: 2, applied: true }], t.signal);
  assert.equal(outcome.status, "committed");
});

test("a refusal that shows the nonce stands", async (t) => {
  const flying = flyAgainst((nonce) => [{ ...refusal, nonce }], t.signal);
  await assert.rejects(flying, { kind: "refused", code: "conflict" });
});

test("an old dry run does not answer a new one", async (t) => {
  const old = { status: Status.REHEARSED, attempt: 1, nonce: new Uint8Array(16) };
  const fresh = { status: Status.REJECTED, attempt: 1, fault: { code: "insufficient" } };
  const flying = flyAgainst((nonce) => [old, { ...fresh, nonce }], t.signal, true);
  await assert.rejects(flying, { kind: "rejected", code: "insufficient" });
});

test("a call that a port may have paid is sent again while there is patience, and is never called refused", async (t) => {
  const fault = { code: "unavailable", cause: "port_may_have_paid", details: ["cash/core"] };
  const waiting = { status: Status.TOO_OLD, attempt: 4, standing: { status: Status.UNKNOWN, fault } };
  await assert.rejects(
    flyAgainst(() => [waiting], t.signal),
    { kind: "unknown", code: "too_old", message: /cash\/core may have carried out/ },
  );

  const draft = Draft.prepare(foundingTrust(), { method: "cash/bank.transfer", signers: ["alice"] });
  const about = { intent: Buffer.from(draft.intent, "hex"), expiresMs: BigInt(draft.expires.getTime()) };
  const attempts: number[] = [];
  const deliver: Courier["deliver"] = ({ signed, settle }) => {
    const first = attempts.push(fromBinary(SignedCallSchema, signed.value).attempt) === 1;
    const value = create(OutcomeSchema, { ...(first ? waiting : { status: Status.COMMITTED, attempt: 5 }), ...about });
    return Promise.resolve(settle({ leaf: { case: "outcome", value } } as Statement) ?? assert.fail());
  };
  const signers = [seededSigner("alice")];
  const outcome = await fly({
    courier: { deliver } as Courier,
    draft,
    signers,
    until: "saved",
    retryUntil: Infinity,
    signal: t.signal,
  });
  assert.deepEqual([outcome.status, attempts], ["committed", [1, 5]]);
});

const commit = { status: Status.COMMITTED, attempt: 1 };

test("a commit whose id has been forgotten since has been applied", async (t) => {
  const { status, applied } = await flyAgainst(() => [commit, { status: Status.TOO_OLD, attempt: 1 }], t.signal);
  assert.deepEqual({ status, applied }, { status: "committed", applied: true });
});

test("a commit that a root of format 5 has forgotten is not known to be applied", async (t) => {
  const { status, applied } = await flyAgainst(() => [commit, { status: Status.TOO_OLD, attempt: 1 }], t.signal, false, 5);
  assert.deepEqual({ status, applied }, { status: "committed", applied: false });
});

test("a commit that a ledger has dropped fails as split, whether that is known at once or later", async (t) => {
  const dropped = { ...commit, droppedBy: ["tax"], standing: { droppedBy: ["bank"] } };
  for (const outcomes of [[commit, dropped], [dropped]]) {
    await assert.rejects(
      flyAgainst(() => outcomes, t.signal),
      (error: CalltreeError) => {
        const { status, applied, droppedBy } = error.outcome ?? {};
        assert.deepEqual([error.kind, status, applied, droppedBy], ["split", "split", false, ["tax"]]);
        assert.deepEqual(error.outcome?.unheard, ["bank"]);
        return true;
      },
    );
  }
});

test("a key that hangs takes no room from other calls, and its own call ends with its wait", async () => {
  const draft = Draft.prepare(foundingTrust(), { method: "cash/bank.transfer", signers: ["alice"] });
  const signer = { ...seededSigner("alice"), sign: () => new Promise<Uint8Array>(() => undefined) };
  const deliver: Courier["deliver"] = () => assert.fail("an unsigned call was given room");
  const courier = { trust: foundingTrust(), ledger: "cash", deliver } as Courier;
  const wait = new AbortController();
  const { signal } = wait;
  const flying = fly({ courier, draft, signers: [signer], until: "saved", retryUntil: 0, signal });
  const asking = ask({ courier, signer, signal }, {});
  wait.abort();
  await Promise.all([flying, asking].map((each) => assert.rejects(each, { kind: "refused", code: "signer" })));
});

test("a brief rejection is not taken for a commit", async (t) => {
  const flying = flyAgainst(() => [{ status: Status.REJECTED, attempt: 1, height: 9n, brief: true }], t.signal);
  await assert.rejects(flying, { kind: "rejected", code: "no_detail", reason: /block 9/ });
});

test("an overloaded query is asked again as a new one", async (t) => {
  const subjects = new Set<string>();
  const deliver: Courier["deliver"] = ({ subject, settle }) => {
    const fault = subjects.add(subject).size < 3 ? { fault: { code: "overloaded" } } : {};
    const value = create(AnswerSchema, { digest: new Uint8Array(32), ...fault });
    return Promise.resolve(settle({ leaf: { case: "answer", value } } as Statement) ?? assert.fail());
  };
  const courier = { deliver, trust: foundingTrust(), ledger: "cash" } as Courier;
  await ask({ courier, signer: seededSigner("alice"), signal: t.signal }, {});
  assert.equal(subjects.size, 3);
});

test("a cause is worded from its details, or else shown by its name", () => {
  const worded = (cause: string, ...details: string[]) => reasonOf(create(FaultSchema, { cause, details }));
  assert.match(worded("id_reused", "%s", "$&"), /^%s has already used the id \$& for/);
  assert.equal(worded("id_reused", "alice"), "id_reused: alice");
  assert.equal(worded("no_contract", "c", "s", "d", "b"), "ledger c has no contract s, says ledger d, says ledger b");
  assert.equal(worded("constructor", "a", "b"), "constructor: a: b");
});

test("a reused id is told which ledgers have dropped the call that has it, and which have yet to answer", async (t) => {
  const standing = { ...commit, droppedBy: ["tax"], standing: { droppedBy: ["bank"] } };
  const clash = { status: Status.REJECTED, attempt: 1, fault: { code: "id_reused", cause: "id_reused" }, standing };
  await assert.rejects(
    flyAgainst(() => [clash], t.signal),
    { code: "id_reused", message: /abort on tax, and perhaps on bank/ },
  );
});
