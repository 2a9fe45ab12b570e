#!/usr/bin/env bash
# A deal is open in the explorer when a cut undoes it. The page sees the cut and goes on, but its Deal panel says "committed, and
# applied" in green for good. With LOSER=b the deal is split, and the list beside the panel says so.
# It needs chromium, and the packages of sdk/typescript or of $SDK. CONTROL=1 loads the page again after the cut.
sdk=${SDK:-$PWD/sdk/typescript} CALLTREE=${1:-} SEATS=${SEATS:-4} loser=${LOSER:-b}
source "$(dirname "$0")/cuts.inc"
await() { for _ in $(seq $((5 * $1))); do grep -qs "$2" "$3" && return; sleep .2; done; false; }

found a b
await_shipment $loser
"$calltree" explorer --as auditor >explorer.log 2>&1 &
await 20 ^Explorer explorer.log || give_up "$(cat explorer.log)"
storage_fails
if [ $loser = a ]; then path='[]'; else path='["b"]'; fi
run call a/t.go "{\"path\": $path}" --as bob --id SALE-1
cat >page.mjs <<END
import { existsSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "$sdk/node_modules/playwright-core/index.mjs";
const args = ["--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync"];
const browser = await chromium.launch({ executablePath: "$(command -v chromium)", args });
const page = await browser.newPage();
await page.goto("$(awk '/^Explorer/ {print $2}' explorer.log)#deal=SALE-1");
const green = page.locator("#deal h2", { hasText: "committed, and applied" });
await green.waitFor();
console.log("OPEN");
while (!existsSync("reopened")) await sleep(200);
if (process.env.CONTROL) await page.reload();
await page.locator("#deals", { hasText: "AFTER" }).waitFor({ timeout: 60000 });
const stays = await green.waitFor({ state: "detached", timeout: 30000 }).then(() => false, () => true);
for (const part of ["#summary", "#deals", "#deal"]) console.log(part, (await page.innerText(part)).replace(/\s+/g, " "));
console.log(stays ? "END green" : "END right");
await browser.close();
END
timeout 280 node page.mjs >page 2>&1 &
await 60 OPEN page || give_up "the page did not show the deal: $(cat page)"

crash $(folders $loser)
wipe $(folders $loser)
storage_returns
run recover $(folders $loser) --cut the.cut
start $(folders $loser)
reopen the.cut
until=$((SECONDS + 30))
while says status a SALE-1 --as bob; do
  ((SECONDS < until)) || give_up "the cut has kept the deal"
  sleep 1
done
truth=$(tail -n 1 out)
run call a/t.go '{"path": ["b"]}' --as bob --id AFTER
touch reopened
await 100 ^END page || give_up "the page did not go on: $(cat page)"
cat page
grep -q 'END right' page || fault "the page says \"committed, and applied\", but status says: $truth"
echo "ok: the page no longer calls the deal applied"
