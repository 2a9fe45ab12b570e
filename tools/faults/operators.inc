# What the scripts that fill, prune and govern single ledgers add to cuts.inc. The first argument may name a built calltree.
CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "${BASH_SOURCE[0]}")/cuts.inc"
approvers='?[0-9]' # Observers and newcomers have other names.
more_methods='def tell(ctx, text):
    ctx.emit("told", text)
def each(ctx, path):
    for ledger in path:
        ctx.call(ledger + "/t.go", {"path": []})
def pad(ctx, text):
    pass
method(each, takes = {"path": list}, any_member = True)
method(tell, takes = {"text": str}, any_member = True)
method(pad, takes = {"text": str}, any_member = True)'

stop() {
  for v; do kill "${pid[$v]}"; done
  for v; do wait "${pid[$v]}"; unset "pid[$v]"; done
} 2>/dev/null
# fill METHOD MIB sends that much in calls.
fill() {
  local i name=f$RANDOM$RANDOM
  for i in $(seq $(($2 * 18))); do
    printf '{"id":"%s.%s","method":"%s","args":{"text":"%s"}}\n' $name $i "$1" "$(head -c 45000 /dev/urandom | base64 -w0)"
  done >fill.jsonl
  run batch $(named fill.jsonl "${1%%/*}/bob") --parallel 8
}
# enact_on LEDGER KIND ARGUMENTS... is decree for one ledger.
enact_on() {
  rm -rf proposals && mkdir proposals
  run propose "$2" "$1" "${@:3}" --as auditor --out "proposals/$1.proposal"
  for v in "${!pid[@]}"; do [[ $v != "$1"[0-9] ]] || says approve "proposals/$1.proposal" --validator "$v"; done
  run enact proposals
}
show() { echo "\$ calltree $*"; says "$@"; local code=$?; cut -c1-${WIDE:-330} out | tail -n "${LINES_SHOWN:-25}"; echo "[exit $code]"; return $code; }
# prune FOLDER... makes blocks until those validators have dropped the first file of their logs. It needs a small block_log_mib.
prune() {
  local oldest=$(for v; do ls "$v"/data/order/*.log | head -n 1; done)
  for _ in $(seq 12); do [ -n "$(ls $oldest 2>/dev/null)" ] || return 0; fill a/t.pad 9; sleep 6; done
  give_up "no blocks were pruned"
}
has_deal() { run list "$1/t/k/" --as auditor --json; grep -q '/t/k/deal"' out; }
# trees LEDGER prints 1 if it holds a tree, and 0 if it holds none.
trees() { says health "$1" --validator "${1}0"; awk -v l="$1" '$1 == l {print ($7 == "-" ? "-" : $6 + $7 > 0)}' out; }
signal() { for v in $(folders "$2"); do kill "-$1" "${pid[$v]}"; done; }
