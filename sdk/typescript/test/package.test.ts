import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { Devnet, inRepository, run } from "./devnet.js";

test("the packed SDK, installed outside the checkout, compiles and runs the manual's examples", async (t) => {
  const devnet = new Devnet();
  t.after(() => devnet.stop());
  const sdk = inRepository("sdk/typescript");
  const outside = { cwd: devnet.scratch };
  const packed = await run("npm", ["pack", "--silent", "--ignore-scripts", sdk], outside);
  await writeFile(join(devnet.scratch, "package.json"), '{"type": "module"}');
  await run("npm", ["install", "--prefer-offline", "--no-audit", `./${packed.stdout.trim()}`], outside);

  const manual = await readFile(inRepository("docs/sdk.md"), "utf8");
  const examples = [...manual.matchAll(/^```ts\n(.*?)^```$/gms)].map(([, code]) => code);
  await writeFile(join(devnet.scratch, "deal.ts"), examples.join("\n"));
  const types = ["--typeRoots", join(sdk, "node_modules/@types"), "--types", "node"];
  await run(join(sdk, "node_modules/.bin/tsc"), ["--strict", "--module", "nodenext", ...types, "deal.ts"], outside);

  await devnet.start("--direct");
  await devnet.cli("health", "--wait", "1m");
  const { stdout } = await run(process.execPath, ["deal.js"], outside);
  const promised = [...manual.matchAll(/ \/\/ prints (.*)$/gm)].map(([, line]) => line);
  assert.deepEqual(stdout.trimEnd().split("\n"), promised);
});
