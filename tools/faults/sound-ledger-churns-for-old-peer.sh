#!/usr/bin/env bash
# Ledger a runs the binary of e06120f6 ($2), and its first three seats lose their route to b. They keep the lead there.
# The seven sound validators of b must not resign in turn, round after round.
# CONTROL=1 leaves b on the last release too. ENGINE chooses the engine. It needs root and nft.
if [[ -z $INSIDE ]]; then unshare --net true || exit 2; INSIDE=1 exec unshare --net bash "$0" "$@"; fi
ip link set lo up || exit 2
C=$(realpath "${1:?give the calltree binary}") BIN=$(realpath "${2:?give the binary of the last release}")
d=$(mktemp -d) && cd "$d" || exit 2
export CALLTREE_NETWORK=$d/net XDG_CACHE_HOME=$d/cache XDG_CONFIG_HOME=$d/config
host=127.$((RANDOM % 200 + 20)).$((RANDOM % 250)).1 port=28000
declare -A pid admin RUN
trap '{ kill -9 ${pid[@]}; wait; } 2>/dev/null; cd /; rm -rf "$d"' EXIT
trap 'exit 2' TERM INT
must() { "$@" >out 2>&1 || { echo "set-up failed: $*: $(tail -3 out)"; exit 2; }; }
control() { [[ ${CONTROL:-} == 1 ]]; }
ms() { echo $((${EPOCHREALTIME/./} / 1000)); }
new_validator() { # NAME LEDGER [FLAGS]
  port=$((port + 3)) admin[$1]=$host:$((port + 2))
  must "$BIN" validator init "$1" --name "$1" --ledger "$2" --peer-address $host:$port --api-address $host:$((port + 1)) --admin-listen ${admin[$1]} "${@:3}"
  sed -i -E "s/^(peer|api)_listen = '[^']*:/\1_listen = '$host:/" "$1/validator.toml"
}
section() { printf '[[ledger]]\nname = "%s"\nengine = "%s"\nvalidators = [%s]\n' $1 ${ENGINE:-simplex} "$(printf '"%s/public.json",' $1{0..6})"; }
people() { printf 'members = [%s]\nauditors = ["net/members/auditor.json"]\n' "$(printf '"%s",' net/members/m*.json)"; }
up() { local v; for v; do cp -n net/genesis.pb $v/; ${RUN[$v]} "$BIN" validator $v 2>>$v/log & pid[$v]=$!; done; }
down() { local v; for v in "${@:2}"; do kill -$1 ${pid[$v]}; done; for v in "${@:2}"; do wait ${pid[$v]}; unset "pid[$v]"; done; } 2>/dev/null
decree() { # KIND LEDGER ...
  local v; rm -f p; must "$BIN" propose "$@" --as auditor --out p
  for v in $2{0..4}; do must "$BIN" approve p --validator $v; done
  must "$BIN" enact p
}
# found LEDGER... starts the ledgers. A call of LEDGER/t.go inserts a record on each ledger of its path.
found() {
  local l v
  for v in auditor $(seq -f m%g 0 $((${MEMBERS:-1} - 1))); do must "$BIN" member init $v net; done
  { echo 'name = "t"'; people; } >plan.toml
  for l; do for v in ${l}{0..6}; do new_validator $v $l; done; section $l >>plan.toml; done
  must "$BIN" genesis assemble plan.toml net/genesis.pb
  for l; do up ${l}{0..6}; done
  must "$BIN" health --as auditor --wait 90s
  cat >t.star <<'END'
def go(ctx, path):
    ctx.insert("k/" + ctx.id, {})
    if path:
        ctx.call(path[0] + "/t.go", {"path": path[1:]})
method(go, takes = {"path": list}, any_member = True, called_by = ["a/t", "b/t"])
END
  for l; do decree contract $l t --source t.star; done
}
commits() { "$BIN" call $1/t.go "{\"path\": [${3:+\"$3\"}]}" --as m0 --timeout ${2}s >out 2>&1; } # ROOT SECONDS [CALLED]
leader() { curl -s ${admin[$1]}/health | sed -E 's/.*"leader":(-?[0-9]+).*/\1/'; }
# median SECONDS ROOT CALLED prints the median time in ms of calls that three clients make one after another.
median() {
  local k t until=$(($(ms) + $1 * 1000))
  for k in 1 2 3; do
    while t=$(ms); ((t < until)); do commits $2 10 $3; echo $(($(ms) - t)); done &
  done | sort -n | awk '{v[NR] = $1} END {print v[int((NR + 1) / 2)]}'
}
for v in a0 a1 a2; do RUN[$v]="setpriv --regid 61001 --clear-groups"; done
for v in b{0..6}; do RUN[$v]="setpriv --regid 61002 --clear-groups"; done
found a b
control || BIN=$C
down TERM b{0..6}; up b{0..6}
for _ in {1..60}; do "$BIN" list b/t/k/ --as auditor >out 2>&1 && break; sleep 0.5; done
if control; then
  must commits a 20 b
elif commits a 20 b; then # On this release b runs no call until it has switched, but it still takes a's batches and answers them.
  echo "FAULT: b has run a call in format 5"; exit 1
fi
must test "$(leader a4)" = 0
peer() { echo $((${admin[$1]#*:} - 2)); }
must nft -f - <<END
table ip t { chain o { type filter hook output priority 0
  meta skgid 61001 tcp dport { $(for v in b{0..6}; do peer $v; done | paste -sd,) } drop
  meta skgid 61002 tcp dport { $(peer a0),$(peer a1),$(peer a2) } drop
  }
}
END
median 10 a b >/dev/null
after=$(median 25 a b)
resigned=$(cat b?/log | grep -c 'cannot reach a ledger')
echo "a call was answered in $after ms; b's leaders resigned $resigned times"
"$C" health --as auditor 2>&1 | grep warning
((resigned <= 7))
