import assert from "node:assert/strict";
import { Socket } from "node:net";
import { test } from "node:test";
import { dial } from "../src/dial.js";

void test("an address that is slow to answer is still waited for while the others are tried", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const hosts: string[] = [];
  t.mock.method(Socket.prototype, "connect", function (this: Socket, { host }: { host: string }) {
    hosts.push(host);
    return this;
  });
  const sockets: Socket[] = [];
  const addresses = ["10.0.0.1", "10.0.0.2", "::2"].map((address) => ({ address, family: address.includes(":") ? 6 : 4 }));
  const connected = dial(addresses, 1, (socket) => sockets.push(socket));
  t.mock.timers.tick(250);
  const [far, unreachable] = sockets;
  assert.ok(far && unreachable);
  await new Promise((closed) => unreachable.destroy(new Error("no route")).once("close", closed));
  t.mock.timers.tick(10_000);
  far.emit("connect");
  assert.equal(await connected, far);
  assert.deepEqual(hosts, ["10.0.0.1", "::2", "10.0.0.2"]);
  assert.deepEqual(
    sockets.map(({ destroyed }) => destroyed),
    [false, true, true],
  );
});
