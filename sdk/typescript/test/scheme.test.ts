import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { Trust } from "../src/index.js";
import { Devnet } from "./devnet.js";

test("a client follows a ledger from Ed25519 to BLS, and the receipts of both epochs verify", async (t) => {
  const devnet = new Devnet();
  t.after(() => devnet.stop());
  await devnet.startBridge("--scheme", "ed25519");
  const [client, issuer] = await Promise.all([devnet.client(), devnet.signer("issuer")]);
  const issue = (id: string) =>
    client.call(
      { id, method: "home/token.issue", args: { to: "alice", amount: 1n }, signers: [issuer] },
      { patienceMs: 120_000, timeoutMs: 120_000 },
    );

  const before = await issue("before");
  const proposal = join(devnet.scratch, "bls.proposal");
  await devnet.cli("propose", "scheme", "home", "bls", "--out", proposal);
  await devnet.cli("devnet", "approve", proposal);
  await devnet.cli("enact", proposal);
  const after = await issue("after");

  assert.deepEqual([before.statement.epoch, after.statement.epoch], [0n, 1n]);
  for (const { id, statement } of [before, after]) {
    assert.equal((await Trust.load(devnet.genesis)).verify(statement.receipt()).outcome?.id, id);
  }
});
