import { once } from "node:events";
import { copyFile, mkdir, writeFile } from "node:fs/promises";
import { type AddressInfo, createServer } from "node:net";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { explorerIn, launchChromium } from "./browser.js";
import { Devnet, inRepository, run } from "./devnet.js";

/** Returns an address that hangs up on everybody. */
async function deadAddress(t: TestContext): Promise<string> {
  const server = createServer((socket) => socket.destroy()).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Founds the ledger freight in a folder, starts none of its validators, and returns its genesis file. */
async function foundFreight(t: TestContext, devnet: Devnet): Promise<string> {
  const offline = (...args: string[]) => run(inRepository("bin/calltree"), args, { cwd: devnet.scratch });
  const names = Array.from({ length: 7 }, (_, seat) => `freight-${seat}`);
  for (const name of names) {
    const addresses = ["--peer-address", await deadAddress(t), "--api-address", await deadAddress(t)];
    await offline("validator", "init", name, "--name", name, "--ledger", "freight", ...addresses);
  }
  await offline("member", "init", "shipper", "shipper");
  const validators = JSON.stringify(names.map((name) => `${name}/public.json`));
  const plan = `members = ["shipper/members/shipper.json"]\n[[ledger]]\nname = "freight"\nvalidators = ${validators}\n`;
  await writeFile(join(devnet.scratch, "plan.toml"), plan);
  await offline("genesis", "assemble", "--joining", "plan.toml", "freight.pb");
  return join(devnet.scratch, "freight.pb");
}

test("an open page does not vouch for a ledger that joins later, and shows it once the folder has it", async (t) => {
  const [devnet, browser] = [new Devnet(), await launchChromium()];
  t.after(() => Promise.all([browser.close(), devnet.stop()]));
  const page = await browser.newPage();
  page.setDefaultTimeout(60_000);
  const sees = (selector: string, hasText: string | RegExp) => page.locator(selector, { hasText }).first().waitFor();
  await page.goto(explorerIn(await devnet.start("--ledgers", "home", "--members", "alice")));
  await sees("#summary", "Every ledger is healthy");

  const [genesis, proposal] = [await foundFreight(t, devnet), join(devnet.scratch, "freight.proposal")];
  await devnet.cli("propose", "ledger", "home", genesis, "--out", proposal);
  await devnet.cli("devnet", "approve", proposal);
  await devnet.cli("enact", proposal);
  await t.test("while the folder lacks it", () => sees("#summary", /^Every ledger that is shown .* freight is not shown/));

  await mkdir(join(devnet.dir, "ledgers"), { recursive: true });
  await copyFile(genesis, join(devnet.dir, "ledgers", "freight.pb"));
  await t.test("once the folder has it", async () => {
    await sees("#summary", /^freight is stopped\. [^.]*\.$/);
    await sees('#links td[title^="home to freight"]', "down");
  });
});
