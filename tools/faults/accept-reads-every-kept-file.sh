#!/usr/bin/env bash
# A cut loses rejections and withdrawals, each of which the member has kept in another form. accept must refuse such a file, or bar its id.
SEATS=${SEATS:-4} CALLTREE=${1:+$(realpath "$1")}
more_methods='def far(ctx):
    ctx.call("b/t.take", {})
def take(ctx):
    ctx.debit("bob", 1)
def rich(ctx):
    ctx.open("bob")
    ctx.credit("bob", 1000)
method(far, takes = {}, any_member = True)
method(rich, takes = {}, any_member = True)
method(take, takes = {}, called_by = ["a/t"])'
source "$(dirname "$0")/cuts.inc"

found a b
await_shipment a
storage_fails
mkdir kept
keep() { "$calltree" "${@:2}" >"kept/$1" 2>>keep.log; }
reject() { says call a/t.far --as bob --id "$1" "${@:2}"; (($? == 3)) || give_up "$(cat out)"; }
draft() { run prepare a/t.far --id "$1" --signers "${2:-bob}" --out "$1.call"; }
keep call-json call a/t.far --as bob --id call-json --json
reject call-receipt --receipt kept/call-receipt
reject status-json && keep status-json status a status-json --as bob --json
reject status-receipt && says status a status-receipt --as bob --receipt kept/status-receipt
reject trace-json && keep trace-json trace trace-json --as bob --json
reject verify-json --receipt r && keep verify-json verify r --json
reject events-json && keep events-json events a --as bob --json
reject events-receipts && keep events-receipts events a --as bob --receipts
reject history-json && "$calltree" events a --as bob --receipts >h && keep history-json verify h --any-outcome --json
draft submit-json && keep submit-json submit submit-json.call --as bob --json
draft withdraw-json && keep withdraw-json withdraw withdraw-json.call --as bob --json
draft withdraw-receipt && says withdraw withdraw-receipt.call --as bob --receipt kept/withdraw-receipt
draft withdraw-verified && says withdraw withdraw-verified.call --as bob --receipt w && keep withdraw-verified verify w --json
for id in decline-json inbox-all inbox-show; do draft $id bob,auditor && run send $id.call --as bob; done
keep decline-json inbox decline decline-json --as auditor --json
says inbox decline inbox-all --as auditor && keep inbox-all inbox --all --as bob --json
says inbox decline inbox-show --as auditor && keep inbox-show inbox show inbox-show --as bob --json
for form in text json csv; do
  echo "{\"id\":\"batch-$form\",\"method\":\"a/t.far\",\"args\":{}}" >f.jsonl
  keep batch-$form batch f.jsonl --rows 1 --name a/bob/$form $(case $form in json) echo --json ;; csv) echo --csv - ;; esac)
done
crash $(folders a)
wipe $(folders a)
storage_returns
run recover $(folders a) --cut a.cut
start $(folders a)
cp -a net before
reopen a.cut
run call b/t.rich --as bob
missed=
for file in kept/*; do
  id=${file#kept/}
  rm -rf own && cp -a before own
  says accept a.cut --outcomes "$file" --network own || { echo "$id is refused: $(head -n 1 out | cut -c1-150)" && continue; }
  says call a/t.far --as bob --id "$id" --network own
  code=$?
  echo "$id: $code $(head -n 1 out | cut -c1-100)"
  ((code)) || { missed+=" $id" && tail -n 1 "$file" | cut -c1-500; }
done
[ -z "$missed" ] || fault "these ran again:$missed"
echo "ok: no rejected id ran again"
