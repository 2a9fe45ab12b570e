import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Connection } from "../src/connection.js";
import { Courier } from "../src/courier.js";
import { Trust } from "../src/index.js";
import { type Item, Line } from "../src/line.js";
import { foundingTrust } from "./vectors.js";

/** Returns a courier whose validators take connections, and say nothing. */
async function unanswered(t: TestContext): Promise<Courier> {
  const server = createServer((socket) => socket.on("error", () => socket.destroy()).resume()).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  const address = `"apiAddress":"127.0.0.1:${(server.address() as AddressInfo).port}"`;
  const checkpoint = foundingTrust().checkpoint();
  const courier = new Courier(Trust.fromCheckpoint(checkpoint.replaceAll(/"apiAddress":"[^"]*"/g, address)), "cash", []);
  t.after(() => courier.close());
  return courier;
}

test("a page that has begun to arrive is waited for through a stall, but not for ever", async (t) => {
  const courier = await unanswered(t);
  let now = 0;
  t.mock.method(performance, "now", () => now);
  t.mock.getter(Connection.prototype, "received", () => 4096);
  const sends = t.mock.method(Line.prototype, "send");
  const over = new AbortController();
  const signed: Item["signed"] = { case: "query", value: new Uint8Array() };
  const errand = { signed, paged: true, subject: "page", settle: () => undefined };
  const delivering = courier.deliver(errand, over.signal).catch(() => undefined);
  t.after(() => over.abort());
  await sleep(300);
  now = 4000;
  await sleep(2500);
  assert.equal(sends.mock.callCount(), 1);
  now = 6000;
  while (sends.mock.callCount() === 1) await sleep(100);
  over.abort();
  await delivering;
});

test("a call is not copied while those ahead of it are answered, and is once a later one has been", async (t) => {
  const courier = await unanswered(t);
  t.mock.method(Line.prototype, "break", () => undefined); // Answers would show that the validator is not silent.
  const sends = t.mock.method(Line.prototype, "send");
  const signed: Item["signed"] = { case: "call", value: new Uint8Array(200_000) };
  const over = new AbortController();
  const delivering = courier.deliver({ signed, subject: "alice/a", settle: () => undefined }, over.signal).catch(() => undefined);
  t.after(() => over.abort());
  const [first] = sends.mock.calls;
  const copies = () => sends.mock.calls.filter((call) => call.arguments[0] === first?.arguments[0]).length;
  const answerFor = async (tenths: number, tag: bigint) => {
    for (let n = 0; n < tenths && copies() === 1; n++) {
      const [line, other] = [first?.this as Line, { tag, signed }];
      line.send(other, () => undefined);
      line.settle(other);
      line.forget(other);
      await sleep(100);
    }
  };
  await answerFor(30, 0n);
  assert.equal(copies(), 1);
  await answerFor(100, 2n);
  assert.equal(copies(), 2);
  over.abort();
  await delivering;
});

test("a ledger that gives no sign of life is sent no more calls", async (t) => {
  const courier = await unanswered(t);
  const over = new AbortController();
  const signed: Item["signed"] = { case: "call", value: new Uint8Array() };
  const deliver = (by: number) =>
    courier.deliver({ signed, subject: "alice/a", settle: () => undefined, turn: { member: "alice", by } }, over.signal);
  const first = Promise.allSettled([1, 2, 3, 4].map(() => deliver(Infinity)));
  await sleep(2600);
  const sends = t.mock.method(Line.prototype, "send");
  await assert.rejects(deliver(performance.now() + 100), { kind: "refused", code: "unavailable", retryAfterMs: 500 });
  assert.ok(sends.mock.calls.every((call) => call.arguments[0].tag <= 4n));
  over.abort();
  await first;
});
