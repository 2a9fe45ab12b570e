# What the scripts about a format that must switch add to cuts.inc. The arguments are a built calltree, and perhaps an earlier one.
CALLTREE=${1:+$(realpath "$1")} old=${2:+$(realpath "$2")}
source "$(dirname "${BASH_SOURCE[0]}")/cuts.inc"
[[ -z $old || -x $old ]] || give_up "there is no program $old"

# told_to_switch COMMAND... demands that it fails, with the advice to switch.
told_to_switch() {
  says "$@" && fault "$* has succeeded: $(tail -n 2 out)"
  grep -q 'propose format' out || fault "$* does not advise the switch: $(tail -n 3 out)"
}

# A call of t.go leaves a record under its id on each ledger of its path.
cat >t.star <<'END'
def go(ctx, path, pad = ""):
    ctx.insert("k/" + ctx.id, {})
    ctx.emit("did", pad)
    if path:
        ctx.call(path[0] + "/t.go", {"path": path[1:]})
method(go, takes = {"path": list, "pad": str}, any_member = True, called_by = ["a/t", "b/t", "c/t"])
END
deploy() { for l; do run devnet deploy "$l" t.star; done; }

# by_old COMMAND... runs one of these functions with the earlier program.
by_old() { calltree=$old "$@"; }

# upgrade LEDGER... restarts a devnet's validators on this release.
upgrade() { for l; do for v in net/validators/"$l"-v?; do run devnet upgrade "$l" "${v##*-v}"; done; done; }

# enact KIND ARGUMENTS... is a round of approvals on a devnet.
enact() { rm -rf step && run propose "$@" --out step && run devnet approve step && run enact step; }

# accept_after_switch 'PEER...' FILE... demands that each peer is told to switch, and then has it switch and accept the cuts.
accept_after_switch() {
  for peer in $1; do
    upgrade "$peer"
    told_to_switch propose cut "$peer" "${@:2}" --out early
    run devnet switch "$peer"
  done
  enact cut @all "${@:2}" && confirm
}

# records LEDGER prints the ids that have left a record there.
records() { "$calltree" list "$1/t/k/" --as auditor --json | grep -o '/t/k/[^"]*' | cut -d/ -f4 | paste -sd' '; }

# The rest is for validators that are started by hand.

stop() {
  for v; do kill "${pid[$v]}"; done
  for v; do wait "${pid[$v]}"; unset "pid[$v]"; done
} 2>/dev/null
# answers waits for ledger a to answer a read, which it does in any format.
answers() {
  local until=$((SECONDS + 60))
  until "$work/calltree" list a/t/k/ --as auditor >out 2>&1; do ((SECONDS < until)) && sleep 0.5 || return 1; done
}
restart() { stop "$@"; start "$@"; answers || give_up "the ledger does not answer: $(tail -n 1 out)"; }

# govern KIND LEDGER ARGUMENTS... is a round of approvals that any release can make.
govern() {
  rm -f proposal
  run propose "$@" --as auditor --out proposal
  for v in $(folders "$2"); do [ -z "${pid[$v]:-}" ] || run approve proposal --validator "$v"; done
  run enact proposal
}

# switch LEDGER waits for validators that have just been restarted to link.
switch() {
  run propose format "$1" --as auditor --out "$1.switch"
  for v in $(folders "$1"); do for _ in {1..60}; do says approve "$1.switch" --validator "$v" && break; sleep 0.5; done; done
  for _ in {1..60}; do says enact "$1.switch" && return; sleep 0.5; done
  fault "$1 has not switched: $(tail -n 2 out)"
}

# plan LEDGER [FLAGS...] makes its validators, and prints a plan without a name.
plan() {
  for v in $(folders "$1"); do new_validator "$v" "$@"; done
  printf 'members = ["net/members/bob.json"]\nauditors = ["net/members/auditor.json"]\n[[ledger]]\nname = "%s"\nvalidators = [%s]\n' \
    "$1" "$(printf '"%s/public.json",' $(folders "$1"))"
}

# found_a starts ledger a with t.go, by steps that every release has.
found_a() {
  for member in auditor bob; do run member init $member net; done
  { echo 'name = "t"' && plan a; } >plan.toml
  run genesis assemble plan.toml net/genesis.pb
  for v in $(folders a); do cp net/genesis.pb "$v" && start "$v"; done
  run health --as auditor --wait 90s
  govern contract a t --source t.star
}

# join LEDGER starts a ledger that no other has registered yet.
join() {
  plan "$1" --ledger-genesis "$1.pb" >join.toml
  run genesis assemble --joining join.toml "$1.pb"
  mkdir -p net/ledgers && cp "$1.pb" net/ledgers
  for v in $(folders "$1"); do cp "$1.pb" "$v" && start "$v"; done
  for _ in {1..100}; do says describe "$1" --as auditor && return; sleep 0.3; done
  give_up "$1 did not start: $(tail -n 1 out)"
}
