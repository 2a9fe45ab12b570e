/* eslint-disable @typescript-eslint/no-unsafe-class-instance-assignment -- The stand-ins have only what a flight uses. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import type { Courier } from "../src/courier.js";
import { fly } from "../src/flight.js";
import { OutcomeSchema, Status } from "../src/gen/calltree/v1/call_pb.js";
import { Draft } from "../src/index.js";
import type { Statement } from "../src/statement.js";
import { foundingTrust, seededSigner } from "./vectors.js";

test("an old outcome does not answer a call that expires later", async (t) => {
  const draft = Draft.prepare(foundingTrust(), { method: "cash/bank.transfer", signers: ["alice"] });
  const intent = Buffer.from(draft.intent, "hex");
  const expiresMs = BigInt(draft.expires.getTime());
  const shown = [
    create(OutcomeSchema, { intent, status: Status.REJECTED, expiresMs: expiresMs - 1n }),
    create(OutcomeSchema, { intent, status: Status.COMMITTED, expiresMs }),
  ].map((value) => ({ leaf: { case: "outcome", value } }) as Statement);
  const deliver: Courier["deliver"] = ({ settle }) => Promise.resolve(shown.map(settle).find(Boolean) ?? assert.fail());
  const courier = { deliver } as Courier;
  const signers = [seededSigner("alice")];
  const outcome = await fly({ courier, draft, signers, until: "saved", retryUntil: 0, signal: t.signal });
  assert.equal(outcome.status, "committed");
});
