#!/bin/bash
# Admits 100 members to every ledger of a devnet, and adds a ledger to them, as seven operators would. Each round takes one command
# to propose, one for each of five operators, and one to enact.
#
#   tools/govern.sh CALLTREE LEDGERS [DEVNET-FLAG...]
set -euo pipefail
calltree=$(realpath "$1") count=$2 work=$(mktemp -d)
shift 2
trap 'kill $(jobs -p); wait; rm -rf "$work"' EXIT
cd "$work"
export CALLTREE_NETWORK=$work/net
ct() { "$calltree" "$@"; }
"$calltree" devnet --dir net --scheme ed25519 --direct --ledgers "$(seq -s, -f 'l%02g' "$count")" --members alice "$@" >devnet.log 2>&1 &
until grep -qs 'are ready' devnet.log; do kill -0 $!; sleep 0.5; done
for seat in 0 1 2 3 4 5 6; do
  mkdir "operator$seat"
  ln -s "$work"/net/validators/*-v$seat "operator$seat/"
done

round() {
  local out=$1
  SECONDS=0
  ct propose "$@" --as alice --timeout 5m --out "$out" >/dev/null 2>"$out.notes" || { cat "$out.notes"; exit 1; }
  for seat in 0 1 2 3 4; do CALLTREE_NETWORK= ct approve "$out" --validator "operator$seat" >/dev/null; done
  ct enact "$out" --timeout 5m >"$out.enacted"
  echo "propose $1: $(wc -l <"$out.enacted") proposals were enacted with 7 commands, in $SECONDS s"
}

for n in $(seq 100); do ct member init "m$n" newcomers >/dev/null; done
round member @all newcomers/members/*.json
[[ $(ct member list --as alice --timeout 5m | grep -c "^m[0-9].*l01,.*l$(printf %02d "$count")") == 100 ]]

for seat in 0 1 2 3 4 5 6; do
  ct validator init "operator$seat/freight" --name "freight-$seat" --ledger freight --ledger-genesis freight.pb \
    --peer-address "127.0.0.1:$((17300 + seat))" --api-address "127.0.0.1:$((17400 + seat))" >/dev/null
done
printf 'members = ["net/members/alice.json"]\n[[ledger]]\nname = "freight"\nvalidators = [%s]\n' \
  "$(printf '"operator%d/freight/public.json",' 0 1 2 3 4 5 6)" >freight.toml
ct genesis assemble --joining freight.toml freight.pb >/dev/null
mkdir -p net/ledgers
cp freight.pb net/ledgers/
for folder in operator?/freight; do
  cp freight.pb net/genesis.pb "$folder/"
  "$calltree" validator "$folder" >"$folder/log" 2>&1 &
done
until ct describe freight --as alice >/dev/null 2>&1; do sleep 0.5; done
round ledger @all freight.pb
ct health --as alice --wait 5m
