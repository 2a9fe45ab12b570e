import assert from "node:assert/strict";
import { promises as dns } from "node:dns";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Connection } from "../src/connection.js";

void test("a slow look-up is shared, and its answer stands in for the next", async (t) => {
  const server = createServer((socket) => socket.destroy()).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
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
