#!/bin/bash
# Makes the .tar.zst files beside this script, with the calltree binary of a release. It needs curl, jq, python3 and zstd.
#
#   make.sh BINARY_OF_84d74fa [simplex|comet|handover|deals]...
#   make.sh BINARY_OF_93253d6 [simplex-2|comet-2|handover-2]...
#   make.sh BINARY_OF_e5075f8 [simplex-3|comet-3|handover-3]...
#   make.sh BINARY_OF_397c831 [simplex-4|comet-4|handover-4]...
#   make.sh BINARY_OF_e06120f6 [simplex-5|comet-5|handover-5|closed-simplex-5]...
#   make.sh BINARY_OF_b4049aa6 [simplex-6|comet-6|handover-6|closed-simplex-6|reopened-comet-6]...
#   make.sh BINARY_OF_356aa418 [simplex-7|comet-7|handover-7|closed-simplex-7|reopened-comet-7]...
#
# Each but deals is a devnet's folder, killed at a bad moment, with what its members and operators had made in papers/.
# The keys are throwaway ones.
set -euo pipefail
old=$(realpath "$1") here=$(dirname "$(realpath "$0")")
shift

start() {
  work=$(mktemp -d)
  export CALLTREE_NETWORK=$work/net
  timeout 120 "$old" devnet --dir "$work/net" --members alice,bob --host 127.84.74.1 "$@" >"$work/log" 2>&1 &
  devnet=$!
  trap 'kill $devnet' EXIT
  until grep -q ready "$work/log"; do kill -0 $devnet && sleep 0.1; done
  mkdir "$work/net/papers"
  cd "$work/net/papers"
}

found() {
  "$old" devnet deploy "$1" "$here/bank.star"
  "$old" call "$1/bank.deposit" '{"amount": 1000000}' --as alice --id "deposit-$1" --receipt receipts.jsonl
}

# pay FROM TO ID AMOUNT
pay() { "$old" call "$1/bank.pay" "{\"to\": \"$2\", \"amount\": $4}" --as alice --id "$3" --receipt "$3.receipt" "${@:5}"; }

pack() {
  trap - EXIT
  kill $devnet
  wait
  cd "$work/net"
  find papers -name '*.receipt' -exec cat {} + >>papers/receipts.jsonl
  rm -rf papers/*.receipt validators/*/*.log validators/*/data.* devnet.* control.json
  tar --sort=name --owner=0 --group=0 --sparse -c . | zstd -19 --long=27 -q -f -o "$here/$1.tar.zst"
  rm -rf "$work"
}

# Two ledgers pay each other over a slow link, so that at the kill there is a tree at every stage.
in_flight() {
  start --ledgers a,b --engine "${1%-*}" --scheme "$2"
  found a
  found b
  pay a b early 1
  pay a b overdraft 2000000 || [ $? = 3 ]
  "$old" devnet rotate a 0
  pay b a rotated 2
  pay a b rehearsed 3 --dry-run
  "$old" read a/bank/cash --as alice

  "$old" prepare a/bank.pay '{"to": "b", "amount": 4}' --signers alice,bob --id drafted --valid-for 160h --out unsigned.call
  cp unsigned.call signed.call
  "$old" sign signed.call --as bob
  "$old" propose removal b bob --as auditor --out unapproved.proposal
  cp unapproved.proposal approved.proposal
  "$old" devnet approve approved.proposal

  "$old" devnet kill b 6
  "$old" validator backup ../validators/b-v6 b-v6.tar.gz
  "$old" devnet kill a 6
  "$old" devnet delay 400 ledgers
  pay a b slow 5
  for n in $(seq 10 45); do
    pay a b "out-$n" "$n" --saved --patience 0 --timeout 4s >/dev/null 2>&1 &
    pay b a "back-$n" "${n}0" --saved --patience 0 --timeout 4s >/dev/null 2>&1 &
    [ "$n" != 40 ] || { "$old" devnet kill a 5 && "$old" devnet kill b 5; }
    sleep 0.1
  done
  "$old" devnet kill a all &
  "$old" devnet kill b all
  sleep 5
  pack "$1"
}

# One ledger is killed after the last block of an epoch, before that block's certificate is in its log.
handover() {
  start --ledgers a
  found a
  admin=$(sed -n "s/^admin_listen = ['\"]\(.*\)['\"]/\1/p" ../validators/a-v3/validator.toml)
  "$old" devnet delay 100
  timeout 20 "$old" devnet rotate a 0 &
  until [ "$(curl -s "$admin/health" | jq .epoch)" = 1 ]; do sleep 0.01; done
  "$old" devnet kill a all
  pack "$1"
}

# enact KIND LEDGER ARGUMENTS...
enact() {
  "$old" propose "$@" --as auditor --out "$1.proposal"
  "$old" devnet approve "$1.proposal"
  "$old" enact "$1.proposal"
}

# Ledger a gets what format 7 brought: a port that has booked a sale, a timer that has fired, one that waits, and two delegates.
furnish() {
  "$old" devnet deploy a "$here/shop.star"
  place=$("$old" port deploy a/core --http http://127.0.0.1:8700 | grep -m 1 -oE '^[0-9a-fx]{16,}')
  enact port a core --place "$place" --witnesses bob --callers a/shop
  timeout 100 python3 "$here/../../../tools/faults/outside-service.py" 8700 "$place" &
  outside=$!
  until curl -sf http://127.0.0.1:8700/place; do sleep 0.1; done
  connect
  "$old" call a/shop.sell '{}' --as alice --id sold --booked
  "$old" call a/shop.remind '{"name": "soon", "wait_ms": 0}' --as alice
  "$old" call a/shop.remind '{"name": "far", "wait_ms": 900000000000}' --as alice
  until "$old" read a/shop/rung/soon --as alice | grep '{}'; do sleep 0.1; done
  for name in clerk gone; do "$old" delegate add $name --as alice --method b/bank.pay --read b/bank/ --expires 250000h; done
  "$old" delegate revoke gone --as alice
  kill $connector
}

connect() {
  timeout 100 "$old" port run a/core --http http://127.0.0.1:8700 --as bob &
  connector=$!
}

reopen() {
  "$old" propose reopen a --validator ../validators/a-v0 --out reopen.proposal --timeout 1m
  "$old" devnet approve reopen.proposal
  "$old" enact reopen.proposal
  until "$old" timers a --as auditor; do sleep 1; done
  enact timers a
  connect
  until "$old" call a/shop.sell '{}' --as alice --id sold-again --booked; do sleep 1; done
  kill $connector
}

# Ledger a loses its disks and goes on from a backup by a cut. It is left closed, or else b accepts the cut and it pays again.
after_cut() {
  start --ledgers a,b --engine "$2" --scheme ed25519
  found a
  found b
  pay a b kept 1
  [[ $3 != *-7 ]] || furnish
  "$old" devnet stop a 6
  "$old" validator backup ../validators/a-v6 before.tar.gz
  pay a b lost 2
  "$old" devnet kill a all
  rm -rf ../validators/a-*/data
  [[ $3 != *-7 ]] || trust=../validators/a-v6/public.json
  for seat in 0 1 2 3 4 5 6 0 1 2; do
    "$old" recover "../validators/a-v$seat" --from before.tar.gz ${trust:+--trust "$trust"} --cut a.cut || [ "$seat" -lt 3 ]
  done
  "$old" devnet recover a
  if [[ $3 == *-7 ]]; then
    "$old" accept a.cut --none
    "$old" accept a.cut --none --validator ../validators/a-v0
    until "$old" describe a --validator ../validators/a-v0; do sleep 1; done
  else
    "$old" accept a.cut
    until "$old" describe a --as auditor; do sleep 1; done
  fi
  if [ "$1" = reopened ]; then
    enact cut b a.cut
    [[ $3 != *-7 ]] || reopen
    "$old" health --as auditor --wait 60s
    pay a b after 4
  fi
  "$old" devnet stop a 6
  "$old" validator backup ../validators/a-v6 a-v6.tar.gz
  "$old" devnet kill a all
  "$old" devnet kill b all
  [[ $3 != *-7 ]] || kill $outside
  pack "$3"
}

# Harbourline's ledgers under contention and a cut. A build of 84d74fa writes down every payload with its header.
deals() {
  work=$(mktemp -d)
  git -C "$here/../../.." archive 84d74fa | tar -x -C "$work"
  cd "$work"
  sed -i 's|^\tr.judgeLeader(conduct.Block{|\tr.record(ordered.Payload, done.HeaderBytes)\n&|' internal/node/execute.go
  cat >internal/node/record.go <<'END'
package node

import (
	"os"

	"google.golang.org/protobuf/encoding/protowire"
)

func (r *replica) record(payload, header []byte) {
	file, _ := os.OpenFile(r.folder.path("blocks"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	file.Write(protowire.AppendBytes(protowire.AppendBytes(nil, payload), header))
	file.Close()
}
END
  sed -i 's|DefaultBlockInterval = 14|DefaultBlockInterval = 100|' internal/node/config.go
  go build -o recorder ./cmd/calltree
  ./recorder workload --rate 100 --duration 3s --accounts 40 --resale 0.3 --deadline 2s --patience 2s >workload.jsonl
  timeout 120 ./recorder devnet --dir net --workload workload.jsonl >log 2>&1 &
  devnet=$!
  trap 'kill $devnet' EXIT
  until grep -q ready log; do kill -0 $devnet && sleep 0.1; done
  export CALLTREE_NETWORK=$work/net
  for args in '{"payer": 1}' '{"amount": 1e30}' '{"other": 1}' '[]' '{"payer": "shop\ud83c"}'; do
    "$old" call cash/bank.transfer "$args" --as inst01 || true
  done
  (sleep 2.5 && "$old" devnet isolate customs && sleep 3 && "$old" devnet heal) &
  "$old" bench --workload workload.jsonl --network net
  trap - EXIT
  kill $devnet
  wait
  for ledger in net/validators/*-v0; do cp "$ledger/data/blocks" "net/state/$(basename "$ledger" -v0).blocks"; done
  tar --sort=name --owner=0 --group=0 -C net -c genesis.pb state | zstd -19 --long=27 -q -f -o "$here/deals.tar.zst"
  rm -rf "$work"
}

for name in "$@"; do
  case $name in
  simplex*) in_flight "$name" bls ;;
  comet*) in_flight "$name" ed25519 ;;
  handover*) handover "$name" ;;
  closed* | reopened*) after_cut $(cut -d- -f1,2 --output-delimiter=' ' <<<"$name") "$name" ;;
  deals) deals ;;
  esac
done
