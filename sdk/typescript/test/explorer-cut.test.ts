import assert from "node:assert/strict";
import { test } from "node:test";
import { explorerIn, launchChromium } from "./browser.js";
import { Devnet } from "./devnet.js";

/** Far longer than anything should take. */
const patienceMs = 60_000;

// The answers are changed on their way, since the page is what is tested. tools/faults has the same with a real cut.
test("the explorer takes back the green of a deal that a cut has split or lost", async (t) => {
  const devnet = new Devnet();
  t.after(() => devnet.stop());
  const url = explorerIn(await devnet.startBridge());
  const browser = await launchChromium();
  t.after(() => browser.close());
  const args = JSON.stringify({ key: "sale", text: "", to: "away/notes.write" });
  await devnet.cli("call", "home/notes.copy", args, "--id", "sale", "--as", "alice", "--patience", "60s");

  const watch = async (loser: string, picked: boolean) => {
    const page = await browser.newPage();
    page.setDefaultTimeout(patienceMs);
    await page.goto(picked ? url : `${url}#deal=sale`);
    if (picked) await page.locator("#deals tr:has(.good)").getByRole("button", { name: "sale" }).click();
    await page.locator("#deal h2", { hasText: "committed, and applied" }).waitFor();

    const { deals } = (await (await fetch(`${url}find?id=sale&patient`)).json()) as { deals: object[] };
    const left = loser === "home" ? [] : deals.map((deal) => ({ ...deal, status: "split", applied: false }));
    await page.route("**/find?*", (route) => route.fulfill({ json: { deals: left } }));
    const state = (await (await fetch(`${url}state`)).json()) as { ledgers: { name: string }[] };
    const epochs = [{ number: 9, from: 2, fromMs: Date.now(), byCut: true }];
    const ledgers = state.ledgers.map((ledger) => (ledger.name === loser ? { ...ledger, epochs } : ledger));
    await page.route("**/state", (route) => route.fulfill({ json: { ...state, ledgers, deals: [] } }));

    await page.locator("#deal", { hasText: loser === "home" ? "No ledger remembers" : /^Deal sale.*split/ }).waitFor();
    assert.doesNotMatch(await page.locator("#deal").innerText(), /applied/);
  };
  await Promise.all(["home", "away"].flatMap((loser) => [watch(loser, false), watch(loser, true)]));
});
