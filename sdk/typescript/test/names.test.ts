import assert from "node:assert/strict";
import { promises as dns } from "node:dns";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Connection } from "../src/connection.js";
import { addressesOf, lookedUp } from "../src/names.js";

function nameServersSay(t: TestContext, addresses: string[]): void {
  t.mock.method(dns.Resolver.prototype, "resolve4", () => Promise.resolve(addresses));
  t.mock.method(dns.Resolver.prototype, "resolve6", () => Promise.reject(new Error("no data")));
}

void test("a slow look-up is shared, and its answer stands in for the next", async (t) => {
  const server = createServer((socket) => socket.destroy()).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  nameServersSay(t, []);
  const answers: (() => void)[] = [];
  t.mock.method(
    dns,
    "lookup",
    () => new Promise((resolve) => answers.push(() => resolve([{ address: "127.0.0.1", family: 4 }]))),
  );
  const dial = async () => {
    const connection = new Connection(`bank.test:${(server.address() as AddressInfo).port}`, null);
    connection.service.health({}).catch(() => undefined);
    while (!connection.lookingUp) await setImmediate();
    return connection;
  };
  (await dial()).close();
  const second = await dial();
  assert.equal(answers.length, 1);
  answers[0]?.();
  await once(server, "connection");
  assert.equal(second.lookingUp, false);

  const connected = once(server, "connection");
  await dial();
  await connected;
  assert.equal(answers.length, 2);
});

void test("a name passes the system's queue, whose answer still counts", { timeout: 20_000 }, async (t) => {
  const alive = setInterval(() => undefined, 1000); // A real look-up would keep the process alive.
  t.after(() => clearInterval(alive));
  nameServersSay(t, ["127.0.0.2"]);
  const queue: ((found: unknown) => void)[] = [];
  t.mock.method(dns, "lookup", () => new Promise((resolve) => queue.push(resolve)));
  const found = () => addressesOf("queued.test");
  assert.deepEqual(await found(), [{ address: "127.0.0.2", family: 4 }]);
  const inHostsFile = [{ address: "127.0.0.3", family: 4 }];
  queue[0]?.(inHostsFile);
  await setImmediate();
  assert.deepEqual(await found(), inHostsFile);
});

void test("a signal ends the wait for a name", async (t) => {
  const asked = t.mock.method(dns, "lookup", () => new Promise(() => undefined));
  const stop = new AbortController();
  const waiting = lookedUp(["silent:1"], stop.signal).then(() => "ended");
  stop.abort();
  assert.equal(await Promise.race([waiting, setImmediate("waits")]), "ended");
  assert.equal(asked.mock.callCount(), 1);
});
