import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { inRepository } from "./devnet.js";

test("no module imports itself by way of others, even for a type", () => {
  const done = new Set<string>();
  const visit = (name: string, above: string[]) => {
    assert.ok(!above.includes(name), [...above, name].join(" imports "));
    if (done.has(name)) return;
    const source = readFileSync(inRepository(`sdk/typescript/src/${name}.ts`), "utf8");
    for (const [, imported = ""] of source.matchAll(/ from "\.\/(\w+)\.js"/g)) visit(imported, [...above, name]);
    done.add(name);
  };
  visit("index", []);
  assert.ok(done.has("results"));
});
