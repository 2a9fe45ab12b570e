import assert from "node:assert/strict";
import { generateKeyPairSync } from "node:crypto";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { type Client, createSigner, type Signer } from "../src/index.js";
import { explorerIn, launchChromium } from "./browser.js";
import { Devnet } from "./devnet.js";

/** Far longer than anything should take. */
const patienceMs = 60_000;

describe("what the explorer says is so, in Chromium", () => {
  const devnet = new Devnet();
  const complaints: string[] = [];
  let browser: Browser, page: Page, url: string;
  let client: Client, alice: Signer;

  const sees = (selector: string, hasText: string | RegExp) => page.locator(selector, { hasText }).first().waitFor();
  const link = (from: string, to: string) => `#links td[title^="${from} to ${to}"]`;
  const write = (id: string, signer = alice, dryRun = false) =>
    client.call({ id, method: "home/notes.write", args: { key: id, text: "" }, signers: [signer], dryRun }, { patienceMs });
  const copy = (id: string, to = "away/notes.write", patience = patienceMs) =>
    client.call({ id, method: "home/notes.copy", args: { key: id, text: "", to }, signers: [alice] }, { patienceMs: patience });

  async function search(id: string): Promise<void> {
    await page.getByLabel("Deal id").fill(id);
    await page.getByRole("button", { name: "Find" }).click();
  }

  async function decree(...args: string[]): Promise<void> {
    const proposal = join(devnet.scratch, `${args[0] ?? ""}.proposal`);
    await devnet.cli("propose", ...args, "--out", proposal);
    await devnet.cli("devnet", "approve", proposal);
    await devnet.cli("enact", proposal);
  }

  before(async () => {
    url = explorerIn(await devnet.startBridge());
    [client, alice, browser] = await Promise.all([devnet.client(), devnet.signer("alice"), launchChromium()]);
    page = await browser.newPage();
    page.setDefaultTimeout(patienceMs);
    page.on("pageerror", (error) => complaints.push(error.message));
  });
  after(() => Promise.all([browser.close(), devnet.stop()]));

  test("lists the newest deals and failures, though it opens after more than it may read at once", async () => {
    await assert.rejects(copy("early-failure", "away/notes.refuse"));
    for (let round = 0; round < 20; round++) await Promise.all(Array.from({ length: 50 }, (_, n) => write(`load-${round}-${n}`)));
    await assert.rejects(copy("late-failure", "away/notes.refuse"));
    await write("newest");
    await page.goto(url);
    await sees("#deals tbody tr:first-child", "newest");
    await page.getByLabel("only failures").check();
    await sees("#deals", /late-failure.*early-failure/);
    await page.locator("#deals .note").waitFor({ state: "detached" });
    await page.getByLabel("only failures").uncheck();
  });

  test("finds a dry run that it lists, and the deal of a member who came later", async () => {
    await write("rehearsal", alice, true);
    await sees("#deals", "rehearsal");
    await search("rehearsal");
    await sees("#deal h2", /rehearsal.*rehearsed/);

    const dave = createSigner("dave", generateKeyPairSync("ed25519").privateKey);
    const member = join(devnet.scratch, "dave.json");
    await writeFile(member, JSON.stringify({ name: "dave", publicKey: Buffer.from(dave.publicKey).toString("base64") }));
    await decree("member", "home", member);
    await write("daves-deal", dave);
    assert.match(await devnet.cli("trace", "daves-deal", "--as", "auditor"), /home\/notes.write/);
    await search("daves-deal");
    await sees("#deal h2", /daves-deal.*committed/);
  });

  test("tells which direction is cut, and shows that a refused deal that was picked has committed", async () => {
    await devnet.cli("devnet", "isolate", "away", "out");
    await assert.rejects(copy("picked", "away/notes.write", 0), { code: "unavailable" });
    await sees(link("away", "home"), "cut");
    await sees(link("home", "away"), "down");
    await page.getByRole("button", { name: "picked" }).click();
    await sees("#deal h2", /picked.*refused/);
    await page.mouse.move(0, 0);
    await devnet.cli("devnet", "heal");
    await copy("picked");
    await sees("#deal h2", /^Deal picked.*committed/);
    await sees("#deal h2", /^Earlier attempt of picked.*refused/);
  });

  test("drops an old round trip, counts the keys that it leaves out, and ages a stopped ledger's holds", async () => {
    await devnet.cli("devnet", "delay", "500", "ledgers");
    const measured = page.locator(link("home", "away"), { hasText: /^\d{3,4}$/ });
    for (let n = 0; (await measured.count()) === 0; n++) {
      assert.ok(n < 60, "no round trip is shown while deals use the link");
      await copy(`slow-${n}`);
    }
    await sees(link("home", "away"), /^up$/);

    const deals: Promise<unknown>[] = [];
    const trickle = setInterval(() => deals.push(copy(`held-${deals.length}`)), 25).unref();
    await sees("#keys", /Not listed: .*\d+ more on away/);
    clearInterval(trickle);
    await Promise.all(deals);
    await sees("#roots", "Nothing is held");

    // A trickle has gaps on crowded cores, so it need not hold anything at a cut. A deal whose answer cannot leave away is held
    // there until home gives up, and the cut is made again if it comes too late even for that.
    const isHeld = async () => (await devnet.cli("holds", "away", "--as", "auditor")).includes("home");
    for (let cuts = 1; ; cuts++) {
      await devnet.cli("devnet", "isolate", "away", "out");
      deals.push(copy(`stranded-${cuts}`));
      for (const until = Date.now() + 5000; Date.now() < until;) if (await isHeld()) break;
      await devnet.cli("devnet", "split", "away");
      await sees("#summary", "away is stopped");
      if (await isHeld()) break;
      assert.ok(cuts < 10, "no cut has stranded a hold");
      await devnet.cli("devnet", "heal");
      await Promise.all(deals);
      await sees("#summary", "Every ledger is healthy");
    }
    for (const row of ["#roots tr:has-text('homeaway')", "#keys tr:has-text('away/notes')"]) {
      const age = page.locator(row).first().locator("td").last();
      await age.filter({ hasNotText: "ms" }).waitFor();
      const first = await age.innerText();
      await age.filter({ hasNotText: first }).waitFor();
      assert.match(await age.innerText(), /^\d+\.\d s$/);
    }
    await devnet.cli("devnet", "delay", "0");
    await devnet.cli("devnet", "heal");
    await Promise.all(deals);
    await sees("#summary", "Every ledger is healthy");
  });

  test("names a ledger that has not answered a search, and shows its deal once it has", async () => {
    await assert.rejects(copy("two-roots", "away/notes.refuse"));
    const paid = { id: "two-roots", method: "away/notes.write", args: { key: "two-roots", text: "" } };
    await client.call({ ...paid, signers: [alice] }, { patienceMs });
    await page.goto(url);
    await devnet.cli("devnet", "kill", "away", "all");
    try {
      await search("two-roots");
      await sees("#deal h2", /two-roots.*rejected/);
      assert.match(await page.locator("#deal").innerText(), /No answer from away/);
    } finally {
      await devnet.cli("devnet", "recover", "away");
    }
    await sees("#deal h2", /two-roots.*committed/);
    await sees("#deal h2", /two-roots.*rejected/);
    await page.locator("#deal .gap").waitFor({ state: "detached" });
    await sees("#summary", "Every ledger is healthy");
  });

  test("gives no time, tree or list of signers for a deal that its ledger knows only in brief", async () => {
    await write("aged");
    // A devnet keeps whole outcomes for an hour, so the answer is aged on its way.
    await page.route("**/find?id=aged", async (route) => {
      const { deals } = (await (await route.fetch()).json()) as { deals: object[] };
      await route.fulfill({ json: { deals: deals.map((deal) => ({ ...deal, brief: true, atMs: 0, tookMs: 0 })) } });
    });
    await search("aged");
    await sees("#deal", /Deal aged.*Submitted by.*alice.*in block [\d,]+, where the ledger's history has the rest/);
    assert.doesNotMatch(await page.locator("#deal").innerText(), /Signed by| ms/);
  });

  test("does not call a ledger healthy whose clocks are wrong, or which has been expelled", async () => {
    const skew = (ms: number) =>
      Promise.all([0, 1, 2, 3, 4, 5, 6].map((seat) => devnet.cli("devnet", "skew", "away", `${seat}`, `${ms}`)));
    await skew(60_000);
    await sees("#ledgers li.warning", /away.*its time is .* ahead of home's/);
    await skew(0);
    await sees("#summary", "Every ledger is healthy");

    await decree("expel", "home", "away");
    await sees("#summary", "away is expelled by home");
    await sees(link("home", "away"), "expelled");
    assert.deepEqual(complaints, []);
  });
});
