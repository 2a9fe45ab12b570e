#!/usr/bin/env bash
# A root is cut past a peer's records. A lost deal whose UUIDv7 was dated 5 minutes ahead, which is within the 30 that are allowed, is then
# sent again, and must not run. CONTROL=1 dates it by a true clock. The retention of ids must be under 30 minutes.
CALLTREE=${1:+$(realpath "$1")} SEATS=4 FORMAT=$'7\nlimits = {id_retention = "10s"}'
source "$(dirname "$0")/cuts.inc"

found a b
cat >u.star <<'END'
def deal(ctx):
    ctx.call("b/u.pay")
def pay(ctx):
    ctx.open("seller")
    ctx.credit("seller", 100)
method(deal, takes = {}, any_member = True)
method(pay, takes = {}, called_by = ["a/u"])
END
decree contract u --source u.star
all=($(folders a))
sleep 1
crash a3
run validator backup a3 backup.tar.gz
ahead=300
[ -z "${CONTROL:-}" ] || ahead=0
date=$(printf %012x $((($(date +%s) + ahead) * 1000)))
id=${date:0:8}-${date:8}-7000-8000-000000000000
run call a/u.deal {} --as bob --id "$id"
until=$((SECONDS + 25))
while ((SECONDS < until)); do run call a/t.go '{"path": ["b"]}' --as bob && sleep 0.1; done
crash a0 a1 a2
wipe "${all[@]}"
rm -r storage/*
run recover "${all[@]}" --from backup.tar.gz --cut a.cut
start "${all[@]}"
run accept a.cut --none
decree cut a.cut && confirm
says health --as auditor --wait 10s
grep 'without having been named' out || give_up "health names no period: $(tail -n 3 out)"
says call a/u.deal {} --as bob --id "$id"
code=$?
run read b/u/seller --as auditor --json
grep -q '"value":100\b' out || fault "the id has run again, with exit code $code, and b has paid twice: $(cat out)"
echo "ok: sending it again exits with $code, and b has paid once"
