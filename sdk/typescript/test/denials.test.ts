import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import { Courier } from "../src/courier.js";
import { DeclineSchema } from "../src/gen/calltree/v1/api_pb.js";
import { CertificateSchema, HeaderSchema } from "../src/gen/calltree/v1/block_pb.js";
import { Trust } from "../src/index.js";
import { Line, type Setback } from "../src/line.js";
import { foundingTrust } from "./vectors.js";

for (const [name, height, sends] of [
  ["lack a block that the client has seen", 8n, 6],
  ["have that block", 9n, 3],
  ["name no height", 0n, 3],
] as const) {
  test(`a key is sent ${sends} times if the first three validators to deny it ${name}`, async (t) => {
    const server = createServer((socket) => socket.destroy()).listen(0, "127.0.0.1");
    t.after(() => server.close());
    await once(server, "listening");
    const address = `"apiAddress":"127.0.0.1:${(server.address() as AddressInfo).port}"`;
    const checkpoint = foundingTrust().checkpoint();
    const courier = new Courier(Trust.fromCheckpoint(checkpoint.replaceAll(/"apiAddress":"[^"]*"/g, address)), "cash", []);
    t.after(() => courier.close());
    const see = (height: bigint) =>
      courier.seen.note(create(CertificateSchema, { header: toBinary(HeaderSchema, create(HeaderSchema, { height })) }));
    see(9n);
    let sent = 0;
    t.mock.method(Line.prototype, "send", (_: unknown, setBack: (setback: Setback) => void) => {
      const decline = create(DeclineSchema, { code: "unauthorized", height: ++sent <= 3 ? height : 9n });
      queueMicrotask(() => {
        setBack({ decline });
        see(20n); // The validators need not keep up with the client.
      });
    });
    const errand = { signed: { case: "call", value: new Uint8Array(1) }, subject: "", settle: () => undefined } as const;
    await assert.rejects(courier.deliver(errand, AbortSignal.timeout(30_000)), { kind: "unknown", code: "unauthorized" });
    assert.equal(sent, sends);
  });
}
