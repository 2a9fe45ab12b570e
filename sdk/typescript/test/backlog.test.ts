import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer, type Socket } from "node:net";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Client, Trust } from "../src/index.js";
import { Lane, queueMs } from "../src/lane.js";
import { Line } from "../src/line.js";
import { following } from "../src/wait.js";
import { foundingTrust, seededSigner } from "./vectors.js";

for (const [count, pauseMs, first] of [
  [5, 0, 0],
  [50, 0, 49],
  [50, queueMs, 0],
] as const) {
  test(`of ${count} calls in a lane that sends one a second, number ${first} goes first ${pauseMs} ms after the last`, async (t) => {
    let now = 0;
    t.mock.method(performance, "now", () => now);
    const [lane, over] = [new Lane(1, () => false), new AbortController()];
    const enter = (by: number) => lane.enter(by, following(over.signal).signal);
    for (now of [0, 1000]) {
      await enter(0);
      lane.leave();
    }
    await enter(0);
    lane.narrow();
    assert.equal(await enter(now), false);
    const waiting = Array.from({ length: count }, (_, n) => {
      if (n === 2) now += queueMs; // Until then, the oldest can still be on time.
      return enter(now + 10_000).then(() => n);
    });
    now += pauseMs;
    lane.allow(1);
    lane.leave();
    assert.equal(await Promise.race(waiting), first);
    over.abort();
  });
}

test("a lane keeps to its allowance, and says what it has kept back", async (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const [lane, over] = [new Lane(1, () => false), new AbortController()];
  let begun = 0;
  lane.allow(3);
  for (let n = 0; n < 10; n++) void lane.enter(10_000, following(over.signal).signal).then((admitted) => (begun += +admitted));
  now = 500;
  lane.allow(5);
  await setImmediate();
  assert.deepEqual([begun, lane.takeKept(), lane.waitedMs], [5, 5, 500]);
  over.abort();
});

test("calls with no patience queue until the oldest is late, and then only briefly", async (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const [lane, { signal }] = [new Lane(1, () => false), new AbortController()];
  let refused = 0;
  const enter = () => void lane.enter(now, signal, true).then((admitted) => (refused += +!admitted));
  const after = async (ms: number) => {
    now += ms;
    t.mock.timers.tick(ms);
    await setImmediate();
    return refused;
  };
  lane.allow(1);
  enter();
  enter();
  assert.equal(await after(queueMs - 1000), 0);
  enter();
  assert.equal(await after(1000), 2);
  enter();
  assert.equal(await after(250), 3);
});

for (const [count, want] of [
  [7, 0],
  [10, 10],
] as const) {
  test(`of ${count} calls with no patience in a lane that sends one a second, ${want} are refused early`, async (t) => {
    let now = 0;
    t.mock.method(performance, "now", () => now);
    const [lane, over] = [new Lane(1, () => false), new AbortController()];
    lane.allow(1);
    for (now of [0, 1000]) {
      await lane.enter(0, over.signal);
      lane.leave();
    }
    await lane.enter(0, over.signal);
    let refused = 0;
    for (let n = 0; n < count; n++) void lane.enter(now, following(over.signal).signal, true).then((ok) => (refused += +!ok));
    now += queueMs / 2;
    lane.allow(1);
    await setImmediate();
    assert.equal(refused, want);
    over.abort();
  });
}

/** Returns a client whose validators all treat a connection in one way. */
async function clientOf(t: TestContext, accept: (socket: Socket) => void): Promise<Client> {
  const server = createServer(accept).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  const address = `"apiAddress":"127.0.0.1:${(server.address() as AddressInfo).port}"`;
  const client = new Client({
    trust: Trust.fromCheckpoint(
      foundingTrust()
        .checkpoint()
        .replaceAll(/"apiAddress":"[^"]*"/g, address),
    ),
  });
  t.after(() => client.close());
  return client;
}

const call = { method: "cash/bank.transfer", signers: [seededSigner("alice")] };

for (const [established, kind] of [
  [false, "refused"],
  [true, "unknown"],
] as const) {
  test(`a call that ${established ? "may have" : "has not"} reached a validator outlives its patience as ${kind}`, async (t) => {
    if (established) t.mock.getter(Line.prototype, "established", () => true);
    const client = await clientOf(t, (socket) => socket.destroy());
    await assert.rejects(client.call(call, { patienceMs: 100, timeoutMs: established ? 4000 : 60_000 }), { kind });
  });
}

test("a call ends with its patience although a connection is still being made", async (t) => {
  const client = await clientOf(t, (socket) => socket.resume().on("error", () => undefined));
  t.mock.method(Line.prototype, "break", () => undefined); // After a long outage, a line outlasts a call's wait for it.
  await assert.rejects(client.call(call, { patienceMs: 100, timeoutMs: 60_000 }), { kind: "refused", code: "unavailable" });
});

for (const extra of [0, 1]) {
  test(`a backlog that ${extra ? "grows is sent newest" : "is level is sent oldest"} first`, async (t) => {
    let [now, asked, admitted] = [0, 0, 0];
    t.mock.method(performance, "now", () => now);
    const [lane, over] = [new Lane(1, () => true), new AbortController()];
    const ask = (count: number) => {
      for (let i = 0; i < count; i++) {
        const number = ++asked;
        void lane.enter(now + 100_000, following(over.signal).signal).then(() => (admitted = number));
      }
    };
    ask(10);
    for (; now < 12_000; now += 100) {
      ask(1 + extra);
      lane.leave();
    }
    await setImmediate();
    const last = admitted;
    over.abort();
    assert.equal(last, extra ? asked : 121);
  });
}
