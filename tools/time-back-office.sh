#!/usr/bin/env bash
# Times changes, a record's history, timers, delegates and the mirror through each interface, with 100 deals and timers and then
# with 100,000. It checks each count, and prints the median of three runs in seconds. It needs jq, PostgreSQL's programs on the PATH,
# and the TypeScript SDK built. The command line and the gateway are on the Go SDK.
source "$(dirname "$0")/faults/bank.inc"
source "$root/tools/postgres.inc"
new_database "$work"
up --ledgers a --members x --direct
cat >loans.star <<'END'
def lend(ctx, count):
    for i in range(count):
        ctx.schedule(ctx.id + "/" + str(i), ctx.time_ms + 86400000, "lend", {"count": 0})
    ctx.put("loan/" + ctx.id[-2:], {"id": ctx.id})
def may_read(member, key):
    return True
method(lend, takes = {"count": int}, any_member = True)
END
must "$calltree" devnet deploy a loans.star
gateway x
cat >time.mjs <<'END'
import assert from "node:assert/strict";
import { exec } from "node:child_process";
import { readFileSync } from "node:fs";
import { promisify } from "node:util";
const [sdk, url, deals, keys] = process.argv.slice(2);
const { Client, Trust, loadSigner } = await import(sdk);
const [client, x] = [new Client({ trust: await Trust.load("net/genesis.pb") }), await loadSigner("x", "net/members/x.key")];
const headers = { Authorization: `Bearer ${readFileSync("token", "utf8").trim()}` };
const shell = async (line) => (await promisify(exec)(line, { maxBuffer: 1 << 28 })).stdout.trim().split("\n").map((l) => JSON.parse(l));
async function* gateway(path) {
  for (let rest = ""; rest !== undefined; ) {
    const page = await (await fetch(`${url}/v1/${path}${rest}`, { headers })).json();
    yield* page.blocks ?? [page];
    rest = page.more ? `&from=${page.cursor}` : page.next && `&cursor=${page.next}`;
  }
}
async function row(name, wanted, count, ...ways) {
  const medians = [];
  for (const way of ways) {
    const times = [];
    while (times.length < 3) {
      let [began, got] = [performance.now(), 0];
      for await (const item of await way()) got += count(item);
      times.push((performance.now() - began) / 1000);
      assert.equal(got, Number(wanted), name);
    }
    medians.push(times.sort((a, b) => a - b)[1].toFixed(2));
  }
  console.log(`| ${name} | ${wanted} | ${medians.join(" | ")} |`);
}
const [cli, key] = [(line) => () => shell(`./calltree ${line} --as x --json`), "a/loans/loan/07"];
const inBlock = (block) => block.deals.length;
await row("changes", deals, inBlock, cli("changes a"), () => gateway("changes?ledger=a"), () => client.changes(x, "a"));
await row("history", deals / 100, inBlock, cli(`history ${key}`), () => gateway(`history?key=${key}`), () => client.versions(x, key));
await row("timers", deals, (page) => page.timers.length, cli("timers a"), () => gateway("timers?prefix=a"), () => client.timers(x, "a"));
await row("delegates", keys, (item) => item.delegates?.length ?? 1, cli("delegate list"), () => gateway("delegates"), () => client.delegates(x, "a"));
await row("mirror", deals, Number, () =>
  shell("./calltree mirror --once --as x --postgres postgres:// && psql -XqAt -c 'SELECT count(*) FROM calltree.deals' -c 'DROP SCHEMA calltree CASCADE'"));
process.exit();
END

echo "| what | size | command line | gateway | TypeScript |"
echo "| --- | --- | --- | --- | --- |"
deals=0 keys=0
for sizes in "100 1" "100000 100"; do
  read -r more_deals more_keys <<<"$sizes"
  for key in $(seq $((keys + 1)) "$more_keys"); do must "$calltree" delegate add "k$key" --as x --method a/loans.lend --expires 1h; done
  seq -f '{"id":"d%06.0f","args":{"count":1}}' $((deals + 1)) "$more_deals" >calls.jsonl
  must "$calltree" batch $(named calls.jsonl a/x) --method a/loans.lend --as x/k1
  deals=$more_deals keys=$more_keys
  node time.mjs "$root/sdk/typescript/dist/src/index.js" "$url" "$deals" "$keys" || exit 1
done
