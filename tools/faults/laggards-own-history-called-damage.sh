#!/usr/bin/env bash
# Validator a1 keeps little history on its disk, and is down while the ledger makes more than that. Then the others lose their
# folders. The shipped backup has every block, so a1's `recover` must not call anything damaged. CONTROL=1: a1 has no such limit.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

found a
cat >notes.star <<'END'
def tell(ctx, text):
    ctx.emit("told", text)
method(tell, takes = {"text": str}, any_member = True)
END
decree contract notes --source notes.star
await_shipment a
crash a1
[ -n "${CONTROL:-}" ] || printf "backup = '$work/storage'\nlocal_history_mib = 1\n" >>a1/validator.toml
for i in {1..500}; do
  echo "{\"id\":\"n$i\",\"method\":\"a/notes.tell\",\"args\":{\"text\":\"$(head -c 45000 /dev/urandom | base64 -w0)\"}}"
done >notes.jsonl
run batch $(named notes.jsonl a/bob) --parallel 8
shipped=$(grep -c 'shipped a checkpoint' a0.log)
decree scheme ed25519 # This ships a checkpoint, as 64 MiB of blocks would.
until (($(grep -c 'shipped a checkpoint' a0.log) > shipped)); do
  ((SECONDS < 200)) || give_up "no checkpoint was shipped"
  sleep 1
done
others=$(folders a | grep -vx a1)
crash $others
wipe $others

run recover a0 --from "$work/storage" --cut a.cut
says recover a1 --from "$work/storage" --trust a0/public.json --cut a.cut || fault "the backup is sound, and recover said: $(grep DAMAGED out) $(tail -n 1 out)"
echo "ok: a1 has signed the cut"
