import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { createReadStream } from "node:fs";
import { mkdir, readdir, readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { after, before, test } from "node:test";
import { Documents, Draft, references } from "../src/index.js";
import { Names } from "../src/reference.js";
import { Devnet } from "./devnet.js";

const devnet = new Devnet();
const store = join(devnet.scratch, "store");
const content = randomBytes((4 << 20) + 17);
const file = join(devnet.scratch, "bill.pdf");

async function party(name: string, place: { location: string; credentialsFile?: string } = { location: store }) {
  const [client, signer] = [await devnet.client(), await devnet.signer(name)];
  const keysFolder = join(devnet.dir, "members", `${name}.documents`);
  return { client, signer, documents: new Documents({ client, ledger: "home", keysFolder, ...place }) };
}

before(async () => {
  await devnet.start("--ledgers", "home", "--members", "alice,bob,carol", "--seats", "4");
  await Promise.all([mkdir(store), writeFile(file, content), devnet.cli("health", "--wait", "1m")]);
  await devnet.cli("document", "init", "--as", "bob", "--store", store, "--ledger", "home");
});
after(() => devnet.stop());

test("the SDK and the command line read each other's keys and documents, and nobody else does", async () => {
  const [alice, carol] = [await party("alice"), await party("carol")];
  await alice.documents.announce(alice.signer);
  await assert.rejects(alice.documents.put(alice.signer, ["carol"], content), { code: "no_document_key" });
  await assert.rejects(alice.documents.put(alice.signer, ["dave"], content), /"dave" is not a member of home/);
  await assert.rejects(alice.documents.put(alice.signer, ["bob"], []), /is empty/);
  await carol.documents.announce(carol.signer);

  const sent = await alice.documents.put(alice.signer, ["bob"], createReadStream(file));
  await devnet.cli("document", "get", sent, "--out", `${file}.got`, "--as", "bob");
  assert.ok(content.equals(await readFile(`${file}.got`)));
  const received = (await devnet.cli("document", "put", file, "--to", "alice", "--as", "bob")).trim();
  assert.ok(content.equals(await buffer(alice.documents.get(received))));

  const args = { papers: [received, received] };
  const draft = Draft.prepare(carol.client.trust, { method: "home/bills.pass", args, signers: ["alice", "carol"] });
  assert.deepEqual(references(draft.args), [received]);
  await assert.rejects(carol.documents.sign(carol.signer, draft), { code: "document", reason: /not for any key/ });
  assert.deepEqual(draft.missing, ["alice", "carol"]);
  await alice.documents.share(alice.signer, received, ["carol"]);
  await carol.documents.sign(carol.signer, draft);
  assert.deepEqual(draft.missing, ["alice"]);

  // Whoever writes to the store puts another document's objects, or another member's card, in the place of the true ones.
  const swap = async (from: string, to: string) => writeFile(join(store, to), await readFile(join(store, from)));
  await swap(Names.of(sent).part(1), Names.of(received).part(1));
  await assert.rejects(buffer(alice.documents.get(received)), /part 1 of .* has been changed/);
  await swap(Names.of(sent).manifest, Names.of(received).manifest);
  await assert.rejects(buffer(alice.documents.get(received)), /is not the document/);
  const card = async (name: string) => `keys/${name}/${(await readdir(join(store, "keys", name))).join()}`;
  await swap(await card("carol"), await card("bob"));
  await assert.rejects(alice.documents.put(alice.signer, ["bob"], content), { code: "no_document_key" });
  await devnet.cli("document", "erase", sent, "--as", "bob");
  await assert.rejects(buffer(alice.documents.get(sent)), { code: "not_found" });
});

test("a bucket gets signed requests, and a failed put leaves no parts", async (t) => {
  const objects = new Map<string, Buffer>();
  const server = createServer((request, response) => {
    const name = request.url ?? "";
    void buffer(request).then((body) => {
      if (!request.headers.authorization?.includes("Credential=access/")) return response.writeHead(403).end();
      const { "x-amz-security-token": token, "x-amz-server-side-encryption": encryption } = request.headers;
      if (token !== "token" || (request.method === "PUT") !== (encryption === "AES256")) return response.writeHead(400).end();
      if (request.method === "PUT") objects.set(name, body);
      if (request.method === "DELETE") objects.delete(name);
      if (request.method !== "GET") return response.writeHead(200, { etag: "1" }).end();
      return response.writeHead(objects.has(name) ? 200 : 404).end(objects.get(name) ?? "<Code>NoSuchKey</Code>");
    });
  });
  await new Promise<void>((listening) => server.listen(0, "127.0.0.1", listening));
  t.after(() => server.close());
  const credentialsFile = join(devnet.scratch, "credentials");
  await writeFile(credentialsFile, "access secret token\n");
  const location = `http://127.0.0.1:${(server.address() as AddressInfo).port}/bucket/prefix?encryption=AES256`;
  const { signer, documents } = await party("alice", { location, credentialsFile });
  await documents.announce(signer);
  function* broken() {
    yield content;
    throw new Error("the disk has failed");
  }
  await assert.rejects(documents.put(signer, ["alice"], broken()), /the disk has failed/);
  assert.equal(objects.size, 1);
  assert.ok(content.equals(await buffer(documents.get(await documents.put(signer, ["alice"], content)))));
  await writeFile(credentialsFile, "other secret\n");
  await assert.rejects(documents.announce(signer), { code: "unavailable", reason: /status 403/ });
});
