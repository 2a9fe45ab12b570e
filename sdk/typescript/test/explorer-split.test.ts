import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { explorerIn, launchChromium } from "./browser.js";
import { Devnet } from "./devnet.js";

/** Far longer than anything should take. */
const patienceMs = 90_000;

test("the explorer shows the split of a deal that was picked or found while it was committed", async (t) => {
  const devnet = new Devnet();
  t.after(() => devnet.stop());
  const url = explorerIn(await devnet.startBridge());
  const browser = await launchChromium();
  t.after(() => browser.close());
  const open = async (hash: string, status: string) => {
    const page = await browser.newPage();
    page.setDefaultTimeout(patienceMs);
    await page.goto(url + hash);
    await page.locator("#deal h2", { hasText: new RegExp(`^Deal torn.*${status}`) }).waitFor();
    return page;
  };
  const decree = async (args: string[], ...flags: string[]) => {
    const proposal = join(devnet.scratch, `${args[0] ?? ""}.proposal`);
    await devnet.cli("propose", ...args, ...flags, "--out", proposal);
    await devnet.cli("devnet", "approve", proposal, ...flags);
    await devnet.cli("enact", proposal);
  };

  // The link is cut while the decision is on its slow way. If the cut comes too late, another deal is tried.
  await devnet.cli("devnet", "delay", "1000", "ledgers");
  const args = JSON.stringify({ key: "torn", text: "", to: "away/notes.write" });
  const terms = ["--as", "alice", "--saved", "--deadline", "15s", "--patience", "90s", "--timeout", "2m"];
  let id = "torn";
  let serial: string | undefined;
  for (let n = 0; !serial; n++) {
    assert.ok(n < 10, "no deal is left in doubt");
    id = `torn-${n}`;
    await devnet.cli("devnet", "heal");
    await devnet.cli("call", "home/notes.copy", args, "--id", id, ...terms);
    await devnet.cli("devnet", "isolate", "home");
    await sleep(15_000); // A guess must wait for the deal's deadline.
    serial = /"serial":"(\w+)"/.exec(await devnet.cli("holds", "away", "--json"))?.[1];
  }
  const pages = [await open("", "committed"), await open(`#deal=${id}`, "committed")];
  await pages[0]?.getByRole("button", { name: id }).first().click();

  await devnet.cli("devnet", "kill", "home", "all");
  await devnet.cli("devnet", "delay", "0");
  await decree(["expel", "away", "home"]);
  await decree(["settle", "away", "home", serial, "abort"], "--guess");
  await devnet.cli("devnet", "heal");
  await devnet.cli("devnet", "recover", "home");

  pages.push(await open(`#deal=${id}`, "split"));
  const late = await open("", "");
  await late.getByRole("button", { name: id }).first().click();
  for (const page of [...pages, late]) {
    await page.locator("#deal h2", { hasText: /^Deal torn.*split/ }).waitFor();
    assert.equal(await page.locator("#deal h2").count(), 1);
    await page.locator("#deal .failure", { hasText: /split at away.*abort on away$/ }).waitFor();
  }
});
