import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Heard } from "../src/participants.js";
import { Devnet } from "./devnet.js";

const devnet = new Devnet();
const patient = { patienceMs: 120_000, timeoutMs: 120_000 };

before(() => devnet.startBridge("--scheme", "ed25519"));
after(() => devnet.stop());

test("a call is applied on its participant's word, which no status, repeat or read takes back", async (t) => {
  const heard = t.mock.method(Heard.prototype, "add");
  const [client, other, alice] = await Promise.all([devnet.client(), devnet.client(), devnet.signer("alice")]);
  await devnet.cli("devnet", "delay", "40");
  for (const id of ["first", "second", "after-the-leader"]) {
    if (id === "after-the-leader") await devnet.cli("devnet", "kill", "home", "leader");
    heard.mock.resetCalls();
    const call = { id, method: "home/notes.copy", args: { key: id, text: id, to: "away/notes.write" }, signers: [alice] };
    assert.ok((await client.call(call, patient)).applied);
    assert.equal(heard.mock.callCount(), 1);
    const asked = { ledger: "home", id };
    const [[text], ...outcomes] = await Promise.all([
      other.read(alice, [`away/notes/alice/${id}`], patient),
      ...[client, other].flatMap((each) => [each.status(alice, asked, patient), each.call(call, patient)]),
    ]);
    assert.deepEqual([text, outcomes.every(({ applied }) => applied)], [{ text: id }, true]);
  }
});

test("a participant's new validators are found, though the client never calls that ledger", async (t) => {
  await devnet.cli("devnet", "rotate", "away", "3");
  const heard = t.mock.method(Heard.prototype, "add");
  const [client, alice] = await Promise.all([devnet.client(), devnet.signer("alice")]);
  for (const key of ["finds", "uses"]) {
    await client.call({ method: "home/notes.copy", args: { key, text: key, to: "away/notes.write" }, signers: [alice] }, patient);
  }
  assert.ok(heard.mock.callCount() > 0);
});
