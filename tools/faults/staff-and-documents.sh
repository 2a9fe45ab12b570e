#!/usr/bin/env bash
# Clerks try to pass their limits, and members exchange documents: beside two liars, during a rotation, after a cut that loses
# blocks, and once a member is removed. ENGINE chooses the engine. A calltree that is built needs calltree-liar beside it.
source "$(dirname "$0")/bank.inc"
if [[ -n ${1:-} ]]; then must cp "$1-liar" "$work"; else must env -C "$root" go build -o "$work/calltree-liar" ./cmd/calltree-liar; fi
mkdir storage store
up --ledgers a,b --members x,y,z --scheme ed25519 --engine "${ENGINE:-simplex}" --backup "$work/storage"

step() { "$calltree" "$@" >out 2>&1 || fault "$* said: $(tail -n 3 out)"; }
# fails WORDS COMMAND...
fails() { ! "$calltree" "${@:2}" >out 2>&1 && grep -q "$1" out || fault "${*:2} should fail with \"$1\", and said: $(tail -n 3 out)"; }
decree() { rm -f proposal && step propose "$@" --out proposal && step devnet approve proposal && step enact proposal; }
folders() { for name in $(jq -r '.a[]' net/seats.json); do echo "net/validators/$name"; done; }

cat >till.star <<'END'
def pay(ctx, amount):
    ctx.call("b/till.book", {"amount": amount})
def book(ctx, amount):
    ctx.require_limit(ctx.submitter, "USD", amount)
    ctx.insert("paid/" + ctx.id, [actor["name"] for actor in ctx.actors(ctx.submitter)])
method(pay, takes = {"amount": int}, any_member = True)
method(book, takes = {"amount": int}, called_by = ["a/till"])
END
for ledger in a b; do step devnet deploy $ledger till.star; done
hire() { step delegate add "$1" --as x --method a/till.pay --expires 1h "${@:2}"; }
hire alice --role maker --limit USD=100
hire bob --role checker --limit USD=1000 --paired
for member in x y z; do step document init --as $member --store store --ledger a; done
head -c 5000000 /dev/urandom >invoice

# paid_by NAMES checks who has made the payments since the last check.
paid_by() {
  step list b/till/paid/ --as auditor --json
  jq -r '.values[] | "\(.key) \(.value | join("+"))"' out | sort >all
  comm -13 listed all >new && mv all listed
  [[ $(cut -d' ' -f2 new | sort | xargs) == "$1" ]] || fault "only $1 should have paid: $(cat new)"
}
: >listed

staff() {
  step call a/till.pay '{"amount":100}' --as x/alice
  fails 'is at least 101' call a/till.pay '{"amount":101}' --as x/alice --id "$1"
  fails 'second key' call a/till.pay '{"amount":101}' --as x/bob
  step prepare a/till.pay '{"amount":101}' --signers x --id "$1" --out "$1.call"
  step send "$1.call" --as x/alice --json
  local draft=$(jq -r .fingerprint out)
  "$calltree" inbox sign "$draft" --as x/alice >out 2>&1
  "$calltree" sign "$1.call" --as x/alice >out 2>&1
  "$calltree" sign "$1.call" --as x/alice --second >out 2>&1
  fails 'is at least 101' submit "$1.call" --as x/alice
  paid_by alice
  step inbox sign "$draft" --as x/bob
  paid_by alice+bob

  printf 'amount,id\n1000,%s-1\n1001,%s-2\n' "$1" "$1" >"$1.csv"
  local batch=(batch "$1.csv" --name "a/x/$1" --method a/till.pay --rows 2 --sum amount=2001)
  step "${batch[@]}" --as x/alice --prepare "$1.signed"
  fails "is the maker's" "${batch[@]}" --as x/alice --approve "$1.signed"
  fails 'is at least 1001' "${batch[@]}" --as x/bob --approve "$1.signed"
  paid_by alice+bob
}

opens() { "$calltree" document get "$1" --out - --as "$2" 2>out | cmp -s - invoice || fault "$2 cannot read $1: $(cat out)"; }
documents() {
  step document put invoice --to y --as x
  reference=$(cat out)
  opens "$reference" y
  fails 'not for any key' document get "$reference" --out - --as z
  fails 'not for any key' document share "$reference" --to z --as z
  step document share "$reference" --to z --as y
  opens "$reference" z
}
both() { staff "$1" && documents && echo "ok: $1"; }

both calm
for how in ${LIES:-mislead replay forge}; do
  for ledger in a b; do step devnet lie $ledger 4 $how && step devnet lie $ledger 5 $how; done
  both $how
done
decree removal a z
fails 'not a member' document put invoice --to z --as x
fails 'not a member' document share "$reference" --to z --as y
for ledger in a b; do step devnet recover $ledger; done
decree member a net/members/z.json
step health --wait 90s
"$calltree" devnet rotate a leader >rotation 2>&1 &
both rotated
wait $! || give_up "the rotation said: $(tail -n 2 rotation)"
step health --wait 90s

# The cut loses Alice's revocation, and the removal of z.
recovery=(recover $(folders) --from storage --trust "$(folders | tail -n 1)/public.json")
step call a/till.pay '{"amount":1}' --as x/alice --json
paid_by alice
height=$(jq .height <<<"$("$calltree" list a/till/ --as auditor --json)")
until "$calltree" "${recovery[@]}" --dry-run >out 2>&1; (($(grep -o -m 1 'up to block [0-9]*' out | tr -dc 0-9) + 0 >= height)); do
  ((SECONDS < 250)) || give_up "nothing was shipped: $(tail -n 3 out)"
  sleep 1
done
cp -a storage shipped
step delegate revoke alice --as x
decree removal a z
step devnet kill a all
for folder in $(folders); do rm -rf "$folder/data"; done
rm -rf storage/a && cp -a shipped/a storage/a
step "${recovery[@]}" --cut a.cut
step accept a.cut --none
step devnet recover a
decree cut b a.cut
fails 'refused' document put invoice --to z --as x
opens "$reference" y
decree reopen a --validator "$(folders | head -n 1)" --timeout 1m
step health --wait 90s
fails 'not a member' document put invoice --to z --as x
fails 'suspended\|not the key' call a/till.pay '{"amount":1}' --as x/alice
fails 'revoked' delegate renew alice --as x --expires 2h
paid_by ""
decree member a net/members/z.json
step delegate revoke alice --as x
rm net/members/x/alice.key
hire alice --role maker --limit USD=100
step delegate renew bob --as x --expires 2h
both cut
