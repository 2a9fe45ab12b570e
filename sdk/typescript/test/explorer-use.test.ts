import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { explorerIn, launchChromium } from "./browser.js";
import { Devnet } from "./devnet.js";

/** Far longer than anything should take. */
const patienceMs = 60_000;

describe("the explorer in use, in Chromium", () => {
  const devnet = new Devnet();
  let browser: Browser, page: Page, url: string;

  const sees = (selector: string, hasText: string | RegExp) => page.locator(selector, { hasText }).first().waitFor();
  const copy = (id: string, ...flags: string[]) => {
    const args = JSON.stringify({ key: id, text: "", to: "away/notes.write" });
    return devnet.cli("call", "home/notes.copy", args, "--id", id, "--as", "alice", ...flags);
  };
  const open = async (hash: string, width = 1400) => {
    page = await browser.newPage({ viewport: { width, height: 700 } });
    page.setDefaultTimeout(patienceMs);
    await page.goto(url + hash);
  };

  before(async () => {
    url = explorerIn(await devnet.startBridge());
    browser = await launchChromium();
  });
  after(() => Promise.all([browser.close(), devnet.stop()]));

  test("finds a deal that is made after the search", async () => {
    await open("#deal=later");
    const looked = () => page.waitForResponse(/find\?/);
    await looked().then(looked);
    await sees("#deal", "No ledger remembers");
    await copy("later");
    await sees("#deal h2 .good", "committed, and applied");
  });

  test("brings a deal into view on a phone, with its times", async () => {
    await open("#deal=later", 380);
    await sees("#deal h2", "committed");
    await sees("#ledgers", "block");
    const heading = await page.locator("#deal h2").boundingBox();
    assert.ok(heading && heading.y >= 0 && heading.y < 700, `the deal is at ${heading?.y}`);
    for (const time of await page.locator("#deal .timeline li > span:last-child").all()) {
      const box = await time.boundingBox();
      assert.ok(box && box.x + box.width <= 380, "a time is clipped");
    }
  });

  test("says nothing false as it opens, and shows unasked that the newest deal is applied", async () => {
    page = await browser.newPage();
    page.setDefaultTimeout(patienceMs);
    await page.addInitScript(`
      window.said = "";
      new MutationObserver(() => (said += document.body?.textContent)).observe(document, { subtree: true, childList: true });
    `);
    await page.goto(explorerIn(await devnet.background("Ctrl-C", "explorer", "--as", "auditor", "--network", devnet.dir)));
    await sees("#viewer", "every member's deals");
    assert.doesNotMatch(await page.evaluate<string>("said"), /only the deals that it signed|only auditors|your attempts/);
    await sees("#deal h2 .good", "committed, and applied");
    await sees("#deals .good", "committed");
  });

  test("shows the outcomes on a phone, and the deal that is picked", async () => {
    await open("", 380);
    await sees("#deals .good", "committed");
    const outcome = await page.locator("#deals .badge").first().boundingBox();
    assert.ok(outcome && outcome.x + outcome.width <= 380, "the outcome is clipped");
    await page.evaluate("document.querySelector('#deals button').click()"); // Playwright's own click would scroll.
    const top = await page.evaluate<number>("document.querySelector('#deal').getBoundingClientRect().top");
    assert.ok(top > -1 && top < 350, `the deal is at ${top}`);
  });

  test("keeps the focus on a deal that is picked by keyboard", async () => {
    await copy("next");
    await open("");
    await sees("#deals", /next.*later/);
    await page.getByRole("button", { name: "later" }).focus();
    await page.keyboard.press("Enter");
    await sees("#deal h2", /later.*and applied/);
    await page.keyboard.press("Shift+Tab");
    assert.equal(await page.locator(":focus").innerText(), "next");
  });

  test("says that the list is paused while a row has the focus, and goes on afterwards", async () => {
    await sees("#paused", "paused");
    await copy("meanwhile");
    await page.getByLabel("Deal id").focus();
    await sees("#deals", "meanwhile");
    assert.equal(await page.locator("#paused").textContent(), "");
  });

  test("lists the newest change of validators first", async () => {
    await devnet.cli("devnet", "rotate", "home", "1");
    await devnet.cli("devnet", "rotate", "home", "2");
    await devnet.cli("devnet", "rotate", "away", "3");
    await sees("#epochs", "replaced home-v2");
    await sees("#epochs tbody tr:first-child", "replaced away-v3");
  });

  test("says that a commit has not been applied", async () => {
    await devnet.cli("devnet", "delay", "1000", "ledgers");
    // The participant is killed while the decision is on its slow way. If that comes too late, another deal is tried.
    let id = "";
    for (let n = 0; !id; n++) {
      assert.ok(n < 10, "no deal is left in doubt");
      await copy(`held-${n}`, "--saved", "--deadline", "15s", "--patience", "90s", "--timeout", "2m");
      await devnet.cli("devnet", "kill", "away", "all");
      if ((await devnet.cli("status", "home", `held-${n}`, "--as", "alice")).includes("yet to apply")) id = `held-${n}`;
      else await devnet.cli("devnet", "recover", "away");
    }
    await open(`#deal=${id}`);
    await sees("#deal h2 .warning", "committed, not yet applied");
    await sees(`#deals tr:has-text("${id}") .warning`, "not yet applied");
  });

  test("says that a ledger is down, and why a search must wait", async () => {
    await open("#deal=nowhere");
    await sees('#ledgers li[aria-label="away"]', "down");
    await sees("#deal", "A deal of away cannot be found");
    await sees("#deal", "No answer from away, where a call with this id may have committed. A deal of away");
    assert.doesNotMatch(await page.locator("#deal").innerText(), /pending/);
    const problems = page.locator('#ledgers li[aria-label="away"] .problems');
    assert.ok(
      await problems.evaluate((node: { scrollWidth: number; clientWidth: number }) => node.scrollWidth <= node.clientWidth),
    );
  });

  test("says first that a ledger has no quorum, and shows which seats are up", async () => {
    const home = '#ledgers li[aria-label="home"]';
    for (const seat of ["0", "3", "4"]) await devnet.cli("devnet", "kill", "home", seat);
    await sees(`${home} .seats`, "4 of 7 up");
    await sees(`${home} .problems`, /^no quorum: 4 of 7 validators are up/);
    await page.locator(`${home} .seats .unready`).nth(3).waitFor();
  });
});
