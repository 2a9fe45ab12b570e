import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, get, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { after, before, describe, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import type { Client, Signer } from "../src/index.js";
import { explorerIn, launchChromium } from "./browser.js";
import { Devnet } from "./devnet.js";

/** Far longer than anything should take. */
const patienceMs = 60_000;
const markup = `<img src=x onerror="document.title='ran'"><script>document.title='ran'</script>&amp;`;

describe("the explorer, in Chromium", () => {
  const devnet = new Devnet();
  const complaints: string[] = [];
  let browser: Browser, page: Page, url: string;
  let client: Client, alice: Signer, bob: Signer;

  async function open(address: string): Promise<Page> {
    const opened = await browser.newPage();
    opened.setDefaultTimeout(patienceMs);
    opened.on("pageerror", (error) => complaints.push(error.message));
    opened.on("console", (message) => complaints.push(message.text()));
    await opened.goto(address);
    return opened;
  }

  const sees = (on: Page, selector: string, hasText: string | RegExp) => on.locator(selector, { hasText }).first().waitFor();
  const call = (id: string, method: string, args: object, signer = alice) =>
    client.call({ id, method, args, signers: [signer] }, { patienceMs });

  async function search(on: Page, id: string): Promise<void> {
    await on.getByLabel("Deal id").fill(id);
    await on.getByRole("button", { name: "Find" }).click();
  }

  before(async () => {
    url = explorerIn(await devnet.startBridge());
    [client, alice, bob, browser] = await Promise.all([
      devnet.client(),
      devnet.signer("alice"),
      devnet.signer("bob"),
      launchChromium(),
    ]);
    await call("issue", "home/token.issue", { to: "alice", amount: 2n ** 63n - 1n }, await devnet.signer("issuer"));
    await call("alices-deal", "home/token.send", { to: "alice", amount: 2n ** 62n + 1n });
    page = await open(url);
  });
  after(() => Promise.all([browser.close(), devnet.stop()]));

  test("draws a deal that was made before it opened, with every digit and who certified it", async () => {
    await sees(page, "#summary", "Every ledger is healthy");
    await page.getByRole("button", { name: "alices-deal" }).click();
    await sees(page, "#deal h2", "alices-deal");
    assert.deepEqual(await page.locator(".timeline code").allTextContents(), ["home/token.send", "└─ away/wrapped.mint"]);
    const text = await page.locator("#deal").innerText();
    assert.match(text, /"minted":4611686018427387905/);
    assert.ok((text.match(/home-v\d/g)?.length ?? 0) >= 5, text);
  });

  test("shows throughput and latency as deals are made", async () => {
    await Promise.all(
      Array.from({ length: 20 }, (_, n) => call(`bobs-${n}`, "home/notes.write", { key: `${n}`, text: "" }, bob)),
    );
    await sees(page, "#throughput .good strong", /^[1-9]/);
    // Calls on one ledger take no time by its clock, and would hide the time of a deal among them.
    assert.doesNotMatch(await page.locator("#latency .accent strong").innerText(), /^0 ms/);
    await call("bobs-copy", "home/notes.copy", { key: "copy", text: "", to: "away/notes.write" }, bob);
    await sees(page, "#latency .accent strong", /\d m?s/);
  });

  test("shows a contract's text as text, and where and why a deal failed", async () => {
    await call("markup-result", "home/notes.write", { key: "k", text: markup });
    await assert.rejects(call("markup-reason", "home/notes.copy", { key: "k", text: markup, to: "away/notes.refuse" }));
    await search(page, "markup-result");
    await sees(page, "#deal dd code", "onerror");
    assert.deepEqual(JSON.parse(await page.locator("#deal dd code").innerText()), { text: markup });
    assert.equal(await page.locator("main img, main script").count(), 0);

    await page.getByLabel("only failures").check();
    await page.getByRole("button", { name: "markup-reason" }).click();
    await sees(page, ".failure strong", "unwanted at away/notes.refuse");
    assert.equal(await page.locator(".failure bdi").textContent(), markup);
    assert.equal(await page.locator(".timeline .failed code").textContent(), "└─ away/notes.refuse");
    assert.equal(await page.locator("#deals tbody tr").count(), 1);
    assert.equal(await page.locator("main img, main script").count(), 0);
    assert.equal(await page.title(), "calltree explorer");
    await page.getByLabel("only failures").uncheck();
    await page.mouse.move(0, 0);
  });

  test("shows a cut at once, and then the deals that it refuses", async () => {
    await devnet.cli("devnet", "isolate", "away", "out");
    await sees(page, "#summary", "cut off");
    await sees(page, "#links td.bad", "cut");

    const refused = client.call(
      { id: "alices-other", method: "away/wrapped.redeem", args: { to: "alice", amount: 77 }, signers: [alice] },
      { patienceMs: 0 },
    );
    await assert.rejects(refused, { code: "unavailable" });
    await sees(page, "#links td.bad", "down");
    await sees(page, "#deals tr", /alices-other.*refused/);
    await devnet.cli("devnet", "heal");
    await sees(page, "#summary", "Every ledger is healthy");
  });

  test("shows holds to an auditor by key, and to a member only by root and with nothing of another's deals", async () => {
    const bobs = await open(explorerIn(await devnet.background("Ctrl-C", "explorer", "--as", "bob", "--network", devnet.dir)));
    const received: Promise<string>[] = [];
    bobs.on("response", (response) => received.push(response.text().catch(() => "")));
    await sees(bobs, "#viewer", "bob, who sees only the deals that it signed");
    await sees(bobs, "#deals", "bobs-19");

    // Over slow links, a steady trickle of deals always holds something.
    await devnet.cli("devnet", "delay", "500", "ledgers");
    const deals: Promise<unknown>[] = [];
    const trickle = setInterval(() => {
      const args = { key: `${markup}${deals.length}`, text: "", to: "away/notes.write" };
      deals.push(call(`alices-${deals.length}`, "home/notes.copy", args));
    }, 200).unref();
    await sees(page, "#keys td", `away/notes/alice/${markup}`);
    await sees(page, "#roots tr", /home.*away/);
    await sees(bobs, "#roots tr", /home.*away/);
    clearInterval(trickle);
    await Promise.all(deals);
    await devnet.cli("devnet", "delay", "0");

    await sees(bobs, "#keys", "only auditors");
    await search(bobs, "markup-result");
    await sees(bobs, "#deal", "No ledger remembers a deal markup-result that bob may see");
    await search(bobs, "bobs-3");
    await sees(bobs, "#deal h2", "bobs-3");
    const all = (await Promise.all(received)).join();
    assert.match(all, /bobs-3/);
    assert.doesNotMatch(all, /alice|issuer|markup|4611686018427387905/);
    await bobs.close();
  });

  test("keeps the chosen deal through reload, Back and Forward, and names the block that decided it", async () => {
    const outcome = await call("placed", "home/notes.write", { key: "placed", text: "" });
    await search(page, "placed");
    await sees(page, "#deal dd", `in block ${outcome.height.toLocaleString("en")}, at`);
    await search(page, "bobs-3");
    await page.reload();
    await sees(page, "#deal h2", "bobs-3");
    await page.goBack();
    await sees(page, "#deal h2", "placed");
    await page.goForward();
    await sees(page, "#deal h2", "bobs-3");
  });

  test("shows that a refused deal has committed since it was found", async () => {
    await search(page, "alices-other");
    await sees(page, "#deal h2", /alices-other.*refused/);
    await call("alices-other", "away/wrapped.redeem", { to: "alice", amount: 77 });
    await sees(page, "#deal h2", /alices-other.*committed/);
  });

  test("without the devnet's word, finds an idle cut, a split, and that it hangs itself", async () => {
    const own = await open(explorerIn(await devnet.background("Ctrl-C", "explorer", "--as", "bob", "--network", devnet.dir)));
    await sees(own, "#summary", "Every ledger is healthy");
    await devnet.cli("devnet", "isolate", "away");
    await sees(own, "#summary", "cut off");
    await devnet.cli("devnet", "heal");
    await sees(own, "#summary", "Every ledger is healthy");

    await devnet.cli("devnet", "split", "away");
    await sees(own, "#summary", "away is stopped");
    assert.deepEqual(await own.locator("#links td[title]").allTextContents(), ["down", "down"]);
    await devnet.cli("devnet", "heal");
    await sees(own, "#summary", "Every ledger is healthy");

    await own.route("**/state", () => undefined);
    await sees(own, "#summary", "The explorer does not answer");
    await own.close();
  });

  test("follows a rotation, and shows a validator that is down", async () => {
    await devnet.cli("devnet", "rotate", "away", "3");
    await sees(page, "#epochs tr", /away1.* replaced away-v3 at block/);
    await devnet.cli("devnet", "kill", "home", "5");
    await sees(page, "#ledgers li.warning", /6 of 7 ready.*home-v5/);
  });

  test("does not say that nothing is held on a ledger that is down", async () => {
    await devnet.cli("devnet", "kill", "away", "all");
    await sees(page, "#roots", "What is held on away is not known");
    await sees(page, "#keys", "What is held on away is not known");
  });

  test("has caused no error in the browser, which would refuse to parse text as HTML", async () => {
    assert.deepEqual(complaints, []);
    await assert.rejects(page.evaluate("document.body.innerHTML = 'markup'"), /TrustedHTML/);
  });

  test("gives another page nothing, even with its address", async (t) => {
    const other = createServer((_, response) => response.end("another site")).listen(0, "127.0.0.1");
    t.after(() => other.close());
    await once(other, "listening");
    const stranger = await open(`http://localhost:${(other.address() as AddressInfo).port}/`);
    for (const mode of ["cors", "no-cors"]) {
      await assert.rejects(stranger.evaluate(`fetch("${url}state", { mode: "${mode}" })`), /Failed to fetch/);
    }
    await stranger.setContent(`<iframe src="${url}"></iframe>`);
    assert.equal(await stranger.frameLocator("iframe").locator("#summary").count(), 0);
    await stranger.close();

    const status = async (address: string, headers = {}) => {
      const [response] = (await once(get(address, { headers }), "response")) as [IncomingMessage];
      return response.resume().statusCode;
    };
    assert.equal(await status(`${url}state`), 200);
    assert.equal(await status(`${url}state`, { host: "rebound.example" }), 403);
    assert.equal(await status(new URL("/state", url).href), 404);
  });
});
