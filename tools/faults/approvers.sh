#!/usr/bin/env bash
# A running ledger enrols offline approvers beside two liars, one of them in a PKCS #11 token. It then replaces a stolen key, a
# validator and, by a cut, three lost keys, and loses blocks in which an approver was replaced. No other key may ever have a say.
# It needs softhsm2 and opensc. BIN names a folder in which calltree, calltree-liar and hsm have been built already.
CALLTREE=${BIN:+$BIN/calltree}
source "$(dirname "$0")/cuts.inc"
if [ -n "${BIN:-}" ]; then cp "$BIN"/{calltree-liar,hsm} .; else
  must env -C "$checkout" go build -o "$work/calltree-liar" ./cmd/calltree-liar
  must env -C "$checkout/examples/hsm" go build -o "$work/hsm" .
fi
export SOFTHSM2_CONF=$work/softhsm2.conf PKCS11_MODULE=/usr/lib/softhsm/libsofthsm2.so PKCS11_PIN=1234
mkdir tokens && echo "directories.tokendir = $work/tokens" >softhsm2.conf
must softhsm2-util --init-token --free --label safe --so-pin 5678 --pin $PKCS11_PIN
must pkcs11-tool --module $PKCS11_MODULE --pin $PKCS11_PIN --keypairgen --key-type EC:edwards25519 --label a2

# Once a has approvers, its operators give theirs to a plain `approve`. Only the program hsm can open the token.
says() {
  local program=$calltree began=${EPOCHREALTIME/./} code
  [[ $# != 4 || "$1 $3" != "approve --validator" || ! -d $4.approver || -z ${enrolled:-} ]] || set -- "$@" --approver "$4.approver"
  [[ $* != *a2.approver* ]] || program=./hsm
  "$program" "$@" >out 2>&1
  code=$?
  [ -z "${LOG:-}" ] || { echo "\$ $* -> $code in $(((${EPOCHREALTIME/./} - began) / 1000)) ms"; tail -n 30 out; } >>"$LOG"
  return $code
}
refuses() { # WORDS COMMAND...
  says "${@:2}" && fault "${*:2} has passed: $(tail -n 3 out)"
  grep -qE -e "$1" out || fault "${*:2} does not say '$1': $(tail -n 3 out)"
}
new_approver() { # VALIDATOR [FLAGS...]
  rm -rf "$1.approver"
  step approver init "$1.approver" "${@:2}"
  cp net/genesis.pb "$1.approver"
  step approver attach "$1.approver/approver.json" "$1"
}
fingerprint() { grep -i fingerprint out | grep -oE '[0-9a-f]{64}' | tail -n 1; }
draft() { rm -f "$1" && step propose "$2" a "${@:3}" --as auditor --out "$1"; } # FILE KIND ARGUMENTS...
offline() { # FILE APPROVER...
  step approve "$1" --validator a0 --dry-run
  local hash=$(fingerprint)
  for key in "${@:2}"; do says approve "$1" --approver "$key.approver" --fingerprint "$hash"; done
}
enacts() { draft only "$@" && offline only a0 a1 a2 a3 a4 && step enact only; }
has_no_quorum() { ! says enact "$1" --timeout 5s || fault "$2 made a quorum: $(tail -n 3 out)"; }
# as_approver NAME KEY puts any key where the approver's would be.
as_approver() { mkdir "$1.approver" && cp net/genesis.pb "$1.approver" && cp -p "$2" "$1.approver/approver.key"; }
lie() { stop "$1"; ./calltree-liar --how "$2" "$1/validator.toml" 2>>"$1.log" & pid[$1]=$!; }
sign_cut() { # FILE VALIDATOR [FLAGS...]
  says recover "$2" --cut "$1" "${@:3}"
  step approve "$1" --approver "$2.approver" --fingerprint "$(fingerprint)"
}

found a b
seated=($(folders a))
for v in "${seated[@]}"; do
  if [ "$v" = a2 ]; then new_approver a2 --key a2; else new_approver "$v"; fi
  as_approver "node-$v" "$v/node.key"
done
run member init carol net
run call a/t.go '{"path": ["b"]}' --as bob --receipt early

echo "Bad input."
refuses 'exists' approver init a0.approver
refuses 'kept apart' approver init a0/approver
refuses 'public file' approver attach a0.approver/approver.key a1
refuses 'public file' approver attach a0/public.json a1
refuses 'no seat' propose approvers a b0/public.json --as auditor --out bad
cp -r a1 twin && step approver attach a0.approver/approver.json twin
refuses "another seat" propose approvers a a0/public.json twin/public.json --as auditor --out bad
draft bad approvers twin/public.json
refuses 'does not name' approve bad --validator a1

echo "Enrolment, under load and beside two liars."
lie a5 forge
lie a6 mislead
PARALLEL=4 trade load 100000
draft late member net/members/carol.json
for v in a0 a1 a2 a3 a4; do step approve late --validator $v; done
draft enrol approvers a?/public.json
for v in a0 a1 a2 a3 a4; do step approve enrol --validator $v; done
step enact enrol
enrolled=1
has_no_quorum late "node keys that had approved before the enrolment"
draft admit member net/members/carol.json
refuses 'no say' approve admit --validator a0 --json
refuses 'not the approver' approve admit --validator a0 --approver a1.approver
refuses 'fingerprint' approve admit --approver a0.approver
refuses 'nothing was signed' approve admit --approver a0.approver --fingerprint "$(printf '0%.0s' {1..64})"
PKCS11_PIN=4321 refuses 'PIN' approve admit --validator a2 --approver a2.approver
offline admit a0 a1 a2 a3 node-a{0..6}
has_no_quorum admit "four approvers and seven node keys"
offline admit a4
step enact admit
step call a/t.go '{"path": []}' --as carol

echo "A stolen key is replaced, and a member is removed meanwhile."
draft removal removal carol
offline removal a0 a1 a2 a3 a4
mv a1.approver stolen.approver
new_approver a1
draft replace approvers a1/public.json
offline replace a0 a2 a3 a4 a5
step enact replace
has_no_quorum removal "a replaced key"
offline removal a1
step enact removal
refuses 'unauthorized|not a member' enacted a --as carol

echo "A rotation."
new_validator a7 a
refuses 'needs one too' propose rotation a 6 a7/public.json --as auditor --out bad
new_approver a7
start a7
enacts rotation 6 a7/public.json
until says describe a --as auditor --json && ! grep -q '"a6"' out; do ((SECONDS < 600)) || fault "a7 has no seat"; sleep 1; done
crash a5 a6
start a5
seated[6]=a7
draft limit limits --trees 30000
offline limit a0 a1 a2 a3 a6
has_no_quorum limit "the approver of a validator that has left"
offline limit a7
step enact limit
stop_trade
judge_nothing_lost load
step verify early

echo "The record."
step enacted a --as bob --json
[ "$(jq -sc 'map([.approvals[] | .by_node_key] | unique)' out)" = '[[true],[true],[false],[false],[false],[false],[false]]' ] ||
  fault "the record has other approvals: $(cut -c 1-300 out)"
! grep -q '"proposal"' out || fault "a member is shown whole proposals"
cp out record

echo "Three keys are lost."
stop "${seated[@]}"
changes=() sources=()
for seat in 3 4 5; do new_approver a$seat && changes+=(--seat $seat=a$seat/public.json); done
for v in a0 a1 a2 a7; do step validator backup $v $v.tar.gz && sources+=(--from $v.tar.gz); done
step approver attach stolen.approver/approver.json twin
step recover a3 --cut forged.cut "${sources[@]}" --seat 1=twin/public.json
refuses 'does not name' recover a1 --cut forged.cut "${sources[@]}" --approver a1.approver
says recover a0 --cut 1.cut "${sources[@]}" "${changes[@]}"
hash=$(fingerprint)
for key in node-a0 stolen a6 a3; do refuses 'no seat' approve 1.cut --approver $key.approver --fingerprint "$hash"; done
for v in a0 a1 a2 a7; do sign_cut 1.cut $v "${sources[@]}"; done
for v in "${seated[@]}"; do step recover "$v" --cut 1.cut "${sources[@]}"; done
start "${seated[@]}"
reopen 1.cut
want_open a b

echo "Every disk is lost, with the blocks in which a key was replaced."
await_shipment a
storage_fails
mv a1.approver stolen2.approver
new_approver a1
draft replace approvers a1/public.json
offline replace a0 a2 a3 a4 a5
step enact replace
step call a/t.go '{"path": ["b"]}' --as bob --receipt latest
crash "${seated[@]}"
wipe "${seated[@]}"
storage_returns
says recover a0 --from storage --cut 2.cut --dry-run
state=(--from storage --state "$(sed -n 's/.* with the hash \([0-9a-f]*\).*/\1/p' out | head -n 1)")
says recover a0 --cut 2.cut "${state[@]}"
refuses 'no seat' approve 2.cut --approver stolen2.approver --fingerprint "$(fingerprint)"
for v in a0 a1 a2 a3; do sign_cut 2.cut $v "${state[@]}"; done
for v in "${seated[@]}"; do step recover "$v" --cut 2.cut "${state[@]}"; done
start "${seated[@]}"
reopen 2.cut
want_open a b
draft limit limits --trees 35000
offline limit a0 a2 a3 a4 stolen2
has_no_quorum limit "a key that a lost block had replaced"
offline limit a1
step enact limit
step enacted a --as bob --json
[ "$(head -n 7 out)" = "$(cat record)" ] || fault "the cuts have changed the record"
echo "ok: only the approvers of the day have had a say"
