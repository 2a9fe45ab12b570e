import assert from "node:assert/strict";
import { test } from "node:test";
import { Head } from "../src/head.js";
import { collect, Devnet } from "./devnet.js";

test("four validators vouch for nothing once their ledger has grown, even for a block from before that", async (t) => {
  const devnet = new Devnet();
  t.after(() => devnet.stop());
  await devnet.start("--ledgers", "home", "--members", "alice", "--seats", "4", "--scheme", "ed25519");
  const [client, alice] = await Promise.all([devnet.client(), devnet.signer("alice")]);
  let verdict: string | undefined;
  const first = t.mock.method(Head.prototype, "doubt", async function (this: Head, epoch: bigint) {
    first.mock.restore();
    await devnet.cli("devnet", "grow", "home");
    await devnet.cli("health", "--wait", "1m");
    return (verdict = await this.doubt(epoch, this.height, []));
  });
  await collect(client.history(alice, "home"));
  assert.equal(verdict, "its validators have changed");
});
