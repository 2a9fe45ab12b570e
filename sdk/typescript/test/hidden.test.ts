import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http2";
import { syncBuiltinESMExports } from "node:module";
import type { AddressInfo, Socket } from "node:net";
import { test } from "node:test";
import tls from "node:tls";
import { createAsyncIterable, encodeEnvelope, readAllBytes } from "@connectrpc/connect/protocol";
import { Connection } from "../src/connection.js";
import { decode } from "../src/format.js";
import { HeaderSchema, LeafSchema } from "../src/gen/calltree/v1/block_pb.js";
import { CallSchema } from "../src/gen/calltree/v1/call_pb.js";
import { encodeJson } from "../src/json.js";
import { screened } from "../src/screen.js";

const raw = (text: string) => Buffer.from(text, "latin1");
const nested = (tag: string, inner: string) => tag + String.fromCharCode(inner.length) + inner;

test("nothing hides in a signed message", () => {
  const header = (hidden: string) => raw("\x08\x01" + nested("\x4a", nested("\x22", nested("\x32", "heir:1") + hidden)));
  assert.equal(decode("header", HeaderSchema, header("")).next?.validators[0]?.apiAddress, "heir:1");
  const cases: [string, RegExp][] = [
    ["\x7a\x01x", /Validator has a field 15/],
    ["\x31\x07false:1", /api_address has the wrong wire type/],
    [nested("\x32", "false:1"), /api_address is given twice/],
    ["\x2a\x81\x00x", /peer_address is padded/],
    ["\x2a\x05x", /peer_address is cut short/],
  ];
  for (const [hidden, message] of cases) assert.throws(() => decode("header", HeaderSchema, header(hidden)), { message });
  assert.throws(() => decode("call", CallSchema, raw("\x48\x02")), /dry_run is too large/);
  assert.throws(() => decode("call", CallSchema, raw("\x40\x81\x80\x80\x80\x10")), /deadline_ms is too large/);
  assert.throws(() => decode("leaf", LeafSchema, raw("\x0a\x00\x12\x00")), /applied is given twice/);
  assert.throws(() => decode("call", CallSchema, raw("\x08\x63\xf8\x01\x01")), /format 99.*upgrade/);
  assert.equal(decode("call", CallSchema, raw("\x48\x00\x32\x01d\x08\x01")).id, "d");
});

test("a reply of empty elements is refused before it is decoded", async () => {
  const receive = async (method: string, status: number, reply: Uint8Array) => {
    const body = createAsyncIterable([reply]);
    const send = screened(() => Promise.resolve({ status, body, header: new Headers(), trailer: new Headers() }));
    const response = await send({ url: `https://calltree/service/${method}`, method: "POST", header: new Headers() });
    return Buffer.from(await readAllBytes(response.body, 1 << 30));
  };
  const [few, swarm] = [raw("\x0a\x00".repeat(4096)), raw("\x0a\x00".repeat(4 << 20))];
  assert.deepEqual(await receive("Handovers", 200, few), few);
  await assert.rejects(receive("Handovers", 200, swarm), /too many parts/);
  await assert.rejects(receive("Session", 200, encodeEnvelope(0, swarm)), /too many parts/);
  await assert.rejects(receive("History", 500, swarm), /an error of/);
  await assert.rejects(receive("Session", 200, encodeEnvelope(2, swarm)), /an error of/);
});

test("a connection screens every reply", async (t) => {
  const server = createServer((_, response) => {
    response.writeHead(200, { "content-type": "application/proto" }).end(raw("\x0a\x00".repeat(1 << 20)));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  // Node cannot make a certificate, so the socket is passed off as a secure one.
  const plain = t.mock.method(tls, "connect", ({ socket }: { socket: Socket }) => {
    setImmediate(() => socket.emit("secureConnect"));
    return Object.assign(socket, { getPeerX509Certificate: () => undefined });
  });
  syncBuiltinESMExports();
  const connection = new Connection(`127.0.0.1:${(server.address() as AddressInfo).port}`, null);
  t.after(() => {
    plain.mock.restore();
    syncBuiltinESMExports();
    connection.close();
    server.close();
  });
  await assert.rejects(connection.service.handovers({}), /too many parts/);
});

test("what JSON would change is never signed", () => {
  class Private {
    readonly #amount = 5;
    get amount() {
      return this.#amount;
    }
  }
  const cycle: unknown[] = [];
  cycle.push(cycle);
  const changed: unknown[] = [
    ...[new Map([["a", 1]]), new Set([1]), new Uint8Array(1), Buffer.from("a"), /a/, new Error("e"), Promise.resolve(1)],
    ...[new Date(NaN), NaN, 2 ** 53, Symbol("s"), () => 1, "shop\ud83c", { "\ud83c": 1 }, { [Symbol("s")]: 1 }],
    ...[[undefined], new Array<number>(2), Object.assign([1], { a: 1 }), new Private(), cycle, { toJSON: () => new Map() }],
  ];
  for (const value of changed) assert.throws(() => encodeJson({ legs: [value] }), { code: "invalid", message: /argument legs/ });

  class Plain {
    amount = 5n;
  }
  const kept = { on: new Date(0), leg: new Plain(), memo: undefined, text: "🙂", none: [null, {}] };
  const text = '{"on":"1970-01-01T00:00:00.000Z","leg":{"amount":5},"text":"🙂","none":[null,{}]}';
  assert.equal(Buffer.from(encodeJson(kept)).toString(), text);
});
