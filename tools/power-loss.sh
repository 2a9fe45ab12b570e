#!/usr/bin/env bash
# Cuts the power to all seven validators of each ledger in turn, under load. It needs root, Linux, mkfs.ext4 and xfs_io.
#
#   unshare --mount tools/power-loss.sh FOLDER [BENCH FLAGS...]
#
# Each ledger's validators are moved onto a file system of their own, in an image in the new FOLDER. When the workload
# kills a ledger, its file system is shut down without flushing and mounted again, which drops all that was not synced.
# The workload, history and state are left in FOLDER, and the exit code is that of `calltree bench`.
set -euo pipefail

calltree=$(realpath "$(dirname "$0")/../bin/calltree")
ledgers=(cash title customs insurance fx pool) # in the order in which kill-ledgers takes them
mkdir "${1:?usage: unshare --mount tools/power-loss.sh FOLDER [BENCH FLAGS...]}"
cd "$1"

fail() { echo "power-loss: $*" >&2 && exit 1; }

# await LEDGER COUNT
await() {
  until [ "$(pgrep -cf "$PWD/net/validators/$1-")" = "$2" ]; do
    kill -0 "$bench" || fail "bench ended before every ledger had lost power"
    sleep 0.05
  done
}

bytes() { du --summarize --bytes "$1" | cut -f1; }

cut_power() {
  echo "this must be lost" >"$1/unsynced"
  local before
  before=$(bytes "$1")
  mountpoint -q "$1" || fail "$1 is not a file system of its own"
  xfs_io -x -c shutdown "$1"
  # A killed process leaves the process list a moment before its files are closed.
  for _ in $(seq 100); do umount -q "$1" 2>/dev/null && break || sleep 0.02; done
  mountpoint -q "$1" && fail "$1 is still in use"
  mount -o loop "$1.img" "$1"
  [ ! -s "$1/unsynced" ] || fail "an unsynced write survived, so this was no power loss"
  echo "$1 lost power, and $((before - $(bytes "$1"))) bytes from the ends of its files"
}

for ledger in "${ledgers[@]}"; do
  mkdir "$ledger"
  mkfs.ext4 -q "$ledger.img" 8G >/dev/null
  mount -o loop "$ledger.img" "$ledger"
done

# The validators are moved during an outage at the start.
"$calltree" workload --name kill-ledgers --rate 2000 --duration 56s >load.jsonl
{
  head -1 load.jsonl
  {
    tail -n +2 load.jsonl
    printf '{"at_ms":500,"fault":"kill","ledger":"%s","validator":"all"}\n' "${ledgers[@]}"
    printf '{"at_ms":2500,"fault":"recover","ledger":"%s"}\n' "${ledgers[@]}"
  } | LC_ALL=C sort --stable --field-separator=: --key=2,2n
} >workload.jsonl

"$calltree" bench --dir "$PWD/net" --workload workload.jsonl --history history.jsonl --state state.jsonl "${@:2}" &
bench=$!
trap 'kill "$bench"' EXIT

for ledger in "${ledgers[@]}"; do await "$ledger" 7; done
for ledger in "${ledgers[@]}"; do
  await "$ledger" 0
  for validator in net/validators/"$ledger"-*; do
    mv "$validator" "$ledger"
    ln -s "$PWD/$ledger/${validator##*/}" "$validator"
  done
  sync --file-system "$ledger"
done
for ledger in "${ledgers[@]}"; do
  await "$ledger" 7
  await "$ledger" 0
  cut_power "$ledger"
done
trap - EXIT
wait "$bench"
