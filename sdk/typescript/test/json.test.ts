import assert from "node:assert/strict";
import { test } from "node:test";
import { decodeJson } from "../src/json.js";

const read = (text: string, unique?: boolean) => decodeJson(Buffer.from(text), unique);

test("no number is rounded", () => {
  const exact = [12345678901234567890n, -7n, 0, 0.1, 1e21, "12345678901234567.89", "1e400", "1e-400"];
  assert.deepEqual(read("[12345678901234567890, -7, 0.00, 0.10, 1e+21, 12345678901234567.89, 1e400, 1e-400]"), exact);
  assert.deepEqual(read('{"1": "2 \\": 3", "a" : [true, false, null, "\\\\", 4]}', true), {
    1: '2 ": 3',
    a: [true, false, null, "\\", 4n],
  });
  for (const bad of ["01", "[1e]", "-", "1 2", '{"a":1', ""]) assert.throws(() => read(bad), SyntaxError, bad);
});

test("whatever a ledger has committed can be read, but a signer is not shown one of two amounts", () => {
  assert.deepEqual(read('{"amount": 1, "amount": 500}'), { amount: 500n });
  assert.throws(() => read('[{"amount": 1, "amount": 500}]', true), /a name twice/);
  assert.ok(Array.isArray(read("[".repeat(10_000) + "]".repeat(10_000))));
  assert.deepEqual(Object.entries(read('{"__proto__": {"amount": 1}}') as object), [["__proto__", { amount: 1n }]]);
});
