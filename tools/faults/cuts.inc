# What the scripts about cuts share: validators that are started by hand, and the steps of the runbook.
# ENGINE, SEATS and FORMAT choose the ledgers' kind, and CALLTREE names a program that has been built already.
# PARALLEL is how many deals are kept under way.
# SETTING is a line for every validator.toml, UNSHIPPED=1 ships no backup, and CALLERS has more contracts that may call t.go.
checkout=$PWD here=$(realpath "$(dirname "${BASH_SOURCE[0]}")")
source "$(dirname "${BASH_SOURCE[0]}")/devnet.inc"
if [ -n "${CALLTREE:-}" ]; then cp "$CALLTREE" "$calltree"; else must go build -o "$calltree" ./cmd/calltree; fi
cd "$work" || exit 2
export CALLTREE_NETWORK=$work/net XDG_CACHE_HOME=$work/cache XDG_CONFIG_HOME=$work/config
seats=${SEATS:-7} host=127.$((RANDOM % 200 + 20)).$((RANDOM % 250)).1 port=28000
declare -A pid

run() { must "$calltree" "$@"; }
# says COMMAND... leaves the output in out, and returns the exit code.
says() { "$calltree" "$@" >out 2>&1; }
fault() {
  echo "FAULT: $*"
  [ -z "${KEEP:-}" ] || cp -a "$work" "$KEEP"
  exit 1
}
# step COMMAND... is one of the runbook's, so its failure is a fault.
step() { says "$@" || fault "$* said: $(tail -n 4 out)"; }

folders() { seq -f "$1%g" 0 $((seats - 1)); }
new_validator() { # NAME LEDGER [FLAGS...]
  port=$((port + 2))
  run validator init "$1" --name "$1" --ledger "$2" --peer-address $host:$port --api-address $host:$((port + 1)) "${@:3}"
  sed -i -E "s/^(peer|api)_listen = '[^']*:/\1_listen = '$host:/" "$1/validator.toml"
  [ -z "${SETTING:-}" ] || setting "$1" "$SETTING"
  [ ! -f net/genesis.pb ] || cp net/genesis.pb "$1"
}
# mark_storage FOLDER lets that validator ship to the folder of its setting. The program may be an old release, which needs no mark.
mark_storage() {
  ! grep -q '^backup = ' "$1/validator.toml" || ! "$calltree" validator --help | grep -q backup-init || run validator backup-init "$1"
}
# setting FOLDER 'NAME = VALUE'
setting() { sed -i "/^${2%% *} *=/d" "$1/validator.toml" && echo "$2" >>"$1/validator.toml"; }
start() { for v; do "$calltree" validator "$v" 2>>"$v.log" & pid[$v]=$!; done; }
end_by() { # SIGNAL NAME...
  for v in "${@:2}"; do kill "-$1" "${pid[$v]}"; done
  for v in "${@:2}"; do wait "${pid[$v]}"; unset "pid[$v]"; done
} 2>/dev/null
crash() { end_by KILL "$@"; }
stop() { end_by TERM "$@"; }
wipe() { for v; do rm -rf "$v/data"; done; }

# approve FOLDER has every running validator approve its ledger's proposal there.
approve() {
  for v in "${!pid[@]}"; do
    local proposal=$1/$(sed -n "s/^ledger = '\(.*\)'/\1/p" "$v/validator.toml").proposal
    [ ! -f "$proposal" ] || [[ $v != ${approvers:-*} ]] || step approve "$proposal" --validator "$v"
  done
}
decree() { # KIND ARGUMENTS..., on every ledger
  rm -rf proposals
  step propose "$1" @all "${@:2}" --as auditor --out proposals
  approve proposals
  step enact proposals
}
# on LEDGER KIND ARGUMENTS... enacts a proposal of one ledger.
on() {
  rm -f proposal
  run propose "$2" "$1" "${@:3}" --as auditor --out proposal
  for v in $(folders "$1"); do run approve proposal --validator "$v"; done
  run enact proposal
}

# A script may define these again, to add to what `found` gives a validator and a ledger's plan.
validator_flags() { :; } # NAME LEDGER
plan_lines() { :; }      # LEDGER

# found LEDGER... starts the ledgers. Seat 0 of each ships its backup to storage/. A call of LEDGER/t.go leaves a record under its
# id on each ledger of its path.
found() {
  for member in auditor bob; do run member init $member net; done
  mkdir storage
  printf 'name = "t"\nmembers = ["net/members/bob.json"]\nauditors = ["net/members/auditor.json"]\n' >plan.toml
  for l; do
    new_validator "${l}0" "$l" --backup "$work/storage" $(validator_flags "${l}0" "$l")
    mark_storage "${l}0"
    [ -z "${UNSHIPPED:-}" ] || sed -i '/^backup = /d' "${l}0/validator.toml"
    for v in $(folders "$l" | tail -n +2); do new_validator "$v" "$l" $(validator_flags "$v" "$l"); done
    printf '[[ledger]]\nname = "%s"\nengine = "%s"\nvalidators = [%s]\n' "$l" "${ENGINE:-simplex}" \
      "$(printf '"%s/public.json",' $(folders "$l"))" >>plan.toml
    [ -z "${FORMAT:-}" ] || echo "format = $FORMAT" >>plan.toml
    plan_lines "$l" >>plan.toml
  done
  run genesis assemble plan.toml net/genesis.pb
  for l; do for v in $(folders "$l"); do cp net/genesis.pb "$v" && start "$v"; done; done
  run health --as auditor --wait 90s
  cat >t.star <<END
def go(ctx, path):
    ctx.insert("k/" + ctx.id, {})
    if path:
        ctx.call(path[0] + "/t.go", {"path": path[1:]})
def fund(ctx):
    ctx.open(ctx.submitter)
    ctx.credit(ctx.submitter, 100)
def spend(ctx):
    ctx.debit(ctx.submitter, 100)
method(go, takes = {"path": list}, any_member = True, called_by = [${CALLERS:-}$(printf '"%s/t",' "$@")])
method(fund, takes = {}, any_member = True)
method(spend, takes = {}, any_member = True)
${more_methods:-}
END
  decree contract t --source t.star
  ledgers=("$@")
}

# await_shipment LEDGER returns once the ledger could be rebuilt from its backup, with its contract.
await_shipment() {
  run call "$1/t.go" '{"path": []}' --as bob --json
  local height=$(grep -o '"height":[0-9]*' out | head -n 1 | cut -d: -f2) until=$((SECONDS + 60))
  until says recover "${1}0" --dry-run --json; (($(grep -o '"last_block":[0-9]*' out | cut -d: -f2) + 0 >= height)); do
    ((SECONDS < until)) || give_up "nothing was shipped: $(tail -n 3 out)"
    sleep 1
  done
}
storage_fails() { mv storage storage.away && touch storage; }
storage_returns() { rm storage && mv storage.away storage; }

# trade NAME COUNT sends deals between random ledgers, in the background. An id ends with the ledgers that its deal is on.
trade() {
  awk -v name="$1" -v count="$2" -v names="${ledgers[*]}" 'BEGIN {
    n = split(names, all)
    for (i = 0; i < count; i++) {
      first = int(rand() * n); id = name i "-" all[first + 1]; path = ""
      for (hop = 1; hop < n && hop < 3 && (hop == 1 || rand() < 0.5); hop++) {
        next_ = all[(first + hop) % n + 1]; id = id "-" next_; path = path (hop > 1 ? "," : "") "\"" next_ "\""
      }
      printf "{\"id\":\"%s\",\"method\":\"%s/t.go\",\"args\":{\"path\":[%s]}}\n", id, all[first + 1], path
    }
  }' >"$1.jsonl"
  "$calltree" batch $(named "$1.jsonl" "${ledgers[0]}/bob") --parallel "${PARALLEL:-32}" --json --patience 2s >"$1.outcomes" 2>"$1.log" &
  trader=$!
  (sleep 2 && echo "In its first 2 s, the batch $1 committed $(grep -c '"committed"' "$1.outcomes") deals.") &
}
stop_trade() { kill -INT $trader; sleep 1; kill $trader; wait $trader; } 2>/dev/null

# confirm has the operators of each closed ledger confirm its grants, and waits until it has opened. It passes over a ledger whose
# peers have not all answered within 10 s, and leaves the reason in unconfirmed. The file out stays as it was.
confirm() {
  local l leader v until=$((SECONDS + 20)) closed='select(.cut and (.cut.closed or .leader == null)) | "\(.ledger) \(.leader)"'
  cp out out.before
  until "$calltree" health --json 2>/dev/null | jq -r "$closed" >closed; ! grep -q ' null$' closed; do
    ((SECONDS < until)) || break
    sleep 0.5
  done
  while read -r l leader; do
    [ -d "$leader" ] || leader=net/validators/$leader
    rm -f reopening
    says accept "$l" --none --validator "$leader"
    "$calltree" propose reopen "$l" --validator "$leader" --out reopening --timeout 20s >unconfirmed 2>&1 || { tail -n 2 unconfirmed; continue; }
    [[ $leader != net/* ]] || step devnet approve reopening
    for v in "${!pid[@]}"; do
      grep -qx "ledger = '$l'" "$v/validator.toml" || continue
      says accept "$l" --none --validator "$v"
      says approve reopening --validator "$v" ${GUESS:+--guess}
    done
    step enact reopening
    for _ in {1..20}; do "$calltree" health "$l" --json 2>/dev/null | jq -e .cut.closed >/dev/null && sleep 0.25 || break; done
  done < <(cat closed)
  mv out.before out
}

# want_open LEDGER... fails unless each runs a call. A closed ledger does nothing wrong, so it would pass many checks.
want_open() { for l; do step call "$l/t.go" '{"path": []}' --as bob --patience 30s; done; }

# reopen FILE... is the runbook from where the recovered validators have been started.
reopen() {
  step accept "$@" --none
  decree cut "$@" && confirm
  step health --as auditor --wait 120s
}

# judge fails unless every deal is on all its ledgers, or on none, or is named as split. It counts those in $splits.
judge() {
  local until=$((SECONDS + 60))
  until says in-doubt --as auditor --json && ! grep -q '"root"' out; do
    ((SECONDS < until)) || fault "trees are still in doubt: $(head -n 3 out)"
    sleep 1
  done
  : >records
  for l in "${ledgers[@]}"; do
    step list "$l/t/k/" --as auditor --json
    grep -o '/t/k/[a-z]*[0-9]*-[a-z-]*"' out | cut -d/ -f4 | tr -d '"' >>records
    "$calltree" events "$l" --as auditor --everyone --json 2>events.log
    (($? % 8 == 0)) || fault "the history of $l cannot be read: $(tail -n 2 events.log)" >&2
  done >history
  grep '"split"' history | grep -o '"id":"[^"]*"' | cut -d'"' -f4 | sort -u >named
  sort records | uniq -c | awk '$1 != gsub("-", "-", $2) {print $2}' >partial
  splits=$(wc -l <named) deals=$(sort -u records | wc -l)
  cmp -s partial named || fault "the deals that are split, and those that are named, differ: $(diff partial named | head -n 5)"
}

# judge_nothing_lost NAME also fails unless every deal that was confirmed to `trade NAME` is on all its ledgers.
judge_nothing_lost() {
  judge
  grep '"outcome":"committed"' "$1.outcomes" | grep -o '"id":"[^"]*"' | cut -d'"' -f4 | sort >confirmed
  [ -s confirmed ] || give_up "no deal was confirmed: $(tail -n 2 "$1.log")"
  lost=$({ sort -u records | comm -13 - confirmed; comm -12 named confirmed; } | wc -l)
  ((lost == 0)) || fault "$lost confirmed deals are lost or split"
  echo "ok: $(wc -l <confirmed) confirmed deals are all there, and $splits others are split"
}

# await_start LEDGER waits until a quorum of it answers its first validator's operator.
await_start() {
  local until=$((SECONDS + 60))
  until says describe "$1" --validator "${1}0"; do
    ((SECONDS < until)) || give_up "$1 has not started: $(tail -n 1 out)"
    sleep 0.2
  done
}
