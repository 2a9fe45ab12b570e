import assert from "node:assert/strict";
import { generateKeyPairSync } from "node:crypto";
import { test } from "node:test";
import type { Courier, Errand } from "../src/courier.js";
import { Backlog } from "../src/backlog.js";
import { createSigner, type Signer } from "../src/index.js";
import { ask, type Questions } from "../src/query.js";
import { foundingTrust } from "./vectors.js";

const newKey = () => createSigner("alice", generateKeyPairSync("ed25519").privateKey);
const revocation: Questions = { delegates: { action: { case: "revoke", value: new Uint8Array(32) } } };
const withdrawal: Questions = { inbox: { action: { case: "withdraw", value: new Uint8Array(1) } } };

test("what a delegate has asked in vain holds up neither its member's revocation nor its withdrawal", async (t) => {
  const ended = new AbortController();
  t.after(() => ended.abort());
  const backlog = new Backlog("cash", () => undefined);
  /** Says whether a query is sent at once. A validator is then too busy for it, and never answers. */
  const isSent = (signer: Signer, questions: Questions) =>
    new Promise<boolean>((resolve) => {
      const deliver = ({ turn }: Errand<unknown>, signal: AbortSignal) => {
        assert.ok(turn);
        setImmediate(resolve, false);
        return backlog.run("query", turn, signal, (place) => {
          place.bounce();
          resolve(true);
          return new Promise((_, reject) => signal.addEventListener("abort", () => reject(new Error("ended"))));
        });
      };
      const courier = { trust: foundingTrust(), ledger: "cash", deliver } as unknown as Courier;
      ask({ courier, signer, signal: ended.signal }, questions).catch(() => undefined);
    });
  const [member, delegate] = [newKey(), newKey()];
  for (const questions of [{ keys: ["bank/k"] }, revocation, withdrawal]) {
    for (let sent = 0; await isSent(delegate, questions); sent++) assert.ok(sent < 1000, "the lane never closes");
  }
  assert.equal(await isSent(member, { keys: ["bank/k"] }), false);
  assert.equal(await isSent(member, revocation), true);
  assert.equal(await isSent(member, withdrawal), true);
});
