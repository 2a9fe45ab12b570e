import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import type { Client, Signer } from "../src/index.js";
import { explorerIn, launchChromium } from "./browser.js";
import { Devnet } from "./devnet.js";

/** Far longer than anything should take. */
const patienceMs = 60_000;

describe("the explorer of ledgers in trouble, in Chromium", () => {
  const devnet = new Devnet();
  const [home, away] = ['#ledgers li[aria-label="home"]', '#ledgers li[aria-label="away"]'];
  let browser: Browser, page: Page, url: string;
  let client: Client, alice: Signer;

  const sees = (selector: string, hasText: string | RegExp) => page.locator(selector, { hasText }).first().waitFor();
  const copy = (id: string, patience = patienceMs) =>
    client.call(
      { id, method: "home/notes.copy", args: { key: id, text: "", to: "away/notes.write" }, signers: [alice] },
      { patienceMs: patience },
    );

  before(async () => {
    url = explorerIn(await devnet.startBridge());
    [client, alice, browser] = await Promise.all([devnet.client(), devnet.signer("alice"), launchChromium()]);
    page = await browser.newPage({ viewport: { width: 1280, height: 900 } });
    page.setDefaultTimeout(patienceMs);
    await page.goto(url);
  });
  after(() => Promise.all([browser.close(), devnet.stop()]));

  test("shows the warning of one validator, a slow disk and a starved CPU", async () => {
    await devnet.cli("devnet", "skew", "home", "3", "60000");
    await devnet.cli("devnet", "slow-disk", "away", "2", "100");
    await devnet.cli("devnet", "throttle", "away", "5");
    await sees(`${home} .warnings`, /warning from home-v3: "the ledger's time is/);
    await sees("#summary", /^Every ledger is running, but/);
    await sees(`${away} .slow`, /slow disk: [^:]*away-v2 \(seat 2\)/);
    await sees(`${away} .slow`, /short of CPU: [^:]*away-v5 \(seat 5\)/);
    await devnet.cli("devnet", "skew", "home", "3", "0");
    await devnet.cli("devnet", "recover", "away");
  });

  test("keeps the outcome in view beside a long method's name", async () => {
    const method = `home/notes.${"long_".repeat(12)}name`;
    await assert.rejects(client.call({ id: "long", method, args: {}, signers: [alice] }));
    await sees("#deals tr", /long_name.*rejected/);
    assert.equal(await page.evaluate("(({ scrollWidth, clientWidth }) => scrollWidth - clientWidth)(window.deals)"), 0);
  });

  test("opens a link to a refused attempt on that attempt, though the deal has since committed", async () => {
    await devnet.cli("devnet", "isolate", "away");
    await assert.rejects(copy("twice", 0));
    await devnet.cli("devnet", "heal");
    await page.locator("#deals tr", { hasText: "refused" }).getByRole("button", { name: "twice" }).click();
    await page.mouse.move(0, 0);
    await copy("twice");
    await page.reload();
    await sees("#deal h2", /^Deal twice.*committed/);
    await sees("#deal h2", /^Earlier attempt of twice.*refused/);
    await page.goto(`${url}#deal=twice&refused=home/alice/999`);
    await sees("#deal .gap", "The link is to an earlier attempt");
  });

  const long = { skip: !process.env.CALLTREE_LONG && "it takes half a minute of heavy load: set CALLTREE_LONG" };
  test("admits what it leaves out of over 1,000 holds, and of over 200 outcomes a second", long, async () => {
    await devnet.cli("devnet", "delay", "1500", "ledgers");
    const deals: Promise<unknown>[] = [];
    const send = () => deals.push(...Array.from({ length: 50 }, (_, n) => copy(`many-${deals.length}-${n}`)));
    const flood = setInterval(send, 100).unref();
    try {
      await sees("#keys", "Only holds over 2 s old are listed for");
      await sees("#roots td", /^\d,\d{3}$/);
      await sees("#throughput", /sampl/);
    } finally {
      clearInterval(flood);
    }
    await devnet.cli("devnet", "delay", "0");
    await Promise.allSettled(deals);
  });

  test("shows what `health` warns of a liar that itself warns of nothing", async () => {
    await devnet.cli("devnet", "lie", "away", "2", "mislead");
    // The liars' program names no release.
    await sees(`${away} .warnings`, /different releases: .. on away-v2;/);
    await sees("#summary.warning", "Every ledger");
    await devnet.cli("devnet", "recover", "away");
  });

  test("does not take a liar's word that it is ready, and folds what is wrong with a stopped ledger", async () => {
    await devnet.cli("devnet", "lie", "home", "2", "forge");
    for (const seat of ["0", "1"]) await devnet.cli("devnet", "kill", "home", seat);
    await sees("#summary", "home is stopped");
    await sees(`${home} .seats`, "5 of 7 up");
    const height = async () => (await page.locator(home).boundingBox())?.height ?? NaN;
    const folded = await height();
    assert.ok(folded < 260, `the card is ${folded} px high`);
    await page.locator(home).getByRole("button", { name: "Show all" }).click();
    assert.ok((await height()) > folded);
  });
});
