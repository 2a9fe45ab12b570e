import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { explorerIn, launchChromium } from "./browser.js";
import { Devnet } from "./devnet.js";

test("a ledger that turns the viewer away is troubled only if something is wrong with it", async (t) => {
  const [devnet, browser] = [new Devnet(), await launchChromium()];
  t.after(() => Promise.all([browser.close(), devnet.stop()]));
  const url = explorerIn(await devnet.start("--ledgers", "home,away", "--members", "alice"));
  const proposal = join(devnet.scratch, "removal.proposal");
  await devnet.cli("propose", "removal", "away", "auditor", "--out", proposal);
  await devnet.cli("devnet", "approve", proposal);
  await devnet.cli("enact", proposal);

  const page = await browser.newPage();
  page.setDefaultTimeout(60_000);
  const sees = (selector: string, hasText: string | RegExp) => page.locator(selector, { hasText }).first().waitFor();
  const away = '#ledgers [aria-label="away"]';
  await page.goto(url);
  await sees("#summary", /^Every ledger is running\.$/);
  await sees(`${away} .badge`, "running");
  await sees(away, "It turns your key away");
  await sees('#ledgers [aria-label="home"] .badge', "healthy");
  await sees("#viewer", "every member's deals, but none on away");
  await sees("#roots", "What is held on away is not known");
  assert.doesNotMatch(await page.locator(away).innerText(), /\d open/);

  await devnet.cli("devnet", "kill", "away", "0");
  await sees("#summary", "away is troubled");
  await sees(`${away} .problems`, /^[^;]* does not answer$/);
});
