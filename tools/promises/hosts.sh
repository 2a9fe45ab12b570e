#!/usr/bin/env bash
# Founds a consortium by hand on the seven machines of tools/machines.sh, each with one validator of every ledger, and
# troubles the machines while `promises --network` records and judges. It heeds ENGINE, SCHEME and RATE.
#
#   make build && go build -o bin/ ./tools/promises
#   tools/machines.sh with /tmp/machines 7 2 2G tools/promises/hosts.sh NEW-FOLDER SEED [four_lost_disks]
#
# Four lost disks have a run of their own, since the gateway and `batch` stop at a cut.
set -euo pipefail

: "${MACHINES:?hosts.sh runs within 'machines.sh with'}"
here=$(realpath "$(dirname "$0")")
PATH=$here/..:$here/../../bin:$PATH
all=(0 1 2 3 4 5 6)
ledgers=(cash title customs fx)
lies=(equivocate forge censor garbage dawdle replay starve mislead)

# everywhere COMMAND ITEM... runs the command for each item at once.
everywhere() {
  local item jobs=()
  for item in "${@:2}"; do
    $1 "$item" &
    jobs+=($!)
  done
  for item in "${jobs[@]}"; do wait "$item"; done
}

# fault notes a fault in the record. Everything else goes to standard error.
fault() { echo "$@" >&3; echo "$(date +%T.%3N)" "$@"; }

pids() { cat "$MACHINES/$1"/host/*/pid; }
# A process has its locks and ports until its last thread has ended.
alive() { [[ $(ps -L -o stat= -p "$1" | cut -c1) == *[A-Ya-z]* ]]; }
await_exit() { while alive "$1"; do sleep 0.05; done; }
start() { machines.sh on "$1" consortium.sh start host 3>&-; }
signal() { pids "$2" | xargs kill "-$1"; }
stop() { local pid; signal "$1" "$2"; for pid in $(pids "$2"); do await_exit "$pid"; done; }
wipe() { rm -r "$MACHINES/$1"/host/*/data; }
healthy() { calltree health --wait 60s >health.txt || { cat health.txt && false; }; }
power_on() { machines.sh power-on "$@"; everywhere start "$@"; }

# enact LEDGER CHANGE ARGUMENT...
enact() {
  local proposal=$1.proposal.$BASHPID
  calltree propose "$2" "$1" "${@:3}" --out "$proposal" >/dev/null
  pass "$1" "$proposal"
}

# pass LEDGER FILE has five operators approve a copy each, on their own machines, and enacts those.
pass() {
  local machine copy=$1.proposal
  for machine in "${all[@]::5}"; do
    install -m 666 "$2" "$MACHINES/$machine/$copy"
    machines.sh on "$machine" calltree approve "$copy" --validator "$MACHINES/$machine/host/$1"-v*
  done
  calltree enact "$MACHINES"/[0-4]/"$copy"
  rm "$2"
} >/dev/null

deploy() { enact "$1" contract probe --source "$here/drive/probe.star"; }

# The episodes act on the machines in ${m[@]}, which are shuffled for each.

kills() {
  fault kill "${m[@]::3}"; everywhere "stop KILL" "${m[@]::3}"
  sleep 1; everywhere start "${m[@]::3}"
}

pauses() {
  local machine
  for machine in "${m[@]}"; do fault pause "$machine"; signal STOP "$machine"; sleep 0.7; signal CONT "$machine"; done
}

restarts() {
  local machine
  for machine in "${m[@]::2}"; do fault restart "$machine"; stop TERM "$machine"; start "$machine"; healthy; done
}

power_loss() {
  fault power-loss "${m[0]}"; machines.sh power-off "${m[0]}"
  sleep 2; power_on "${m[0]}"
}

blackout() { fault blackout; machines.sh power-off "${all[@]}"; power_on "${all[@]}"; }

# Every ledger must answer a read with only five machines on.
five_first() {
  local contract
  power_on "${m[@]::5}"
  for contract in cash/bank title/registry customs/office insurance/cover fx/desk pool/fund; do
    calltree read --timeout 60s "$contract/any" >/dev/null
    echo "$(date +%T.%3N) $contract answers"
  done
  power_on "${m[@]:5}"
}

# The power fails again in the middle of recovery. Five then carry on, so that whatever they had not synced is missed.
double_blackout() {
  blackout; sleep "0.$((RANDOM % 10))"
  fault blackout; machines.sh power-off "${all[@]}"
  five_first
}

partitions() {
  local IFS=,
  fault partition "${m[*]::2}"; machines.sh partition "${m[*]::2}" "${m[*]:2}"
  sleep 2; fault partition "${m[*]:2:2}"; machines.sh heal; machines.sh partition "${m[*]:2:2}" "${m[*]::2},${m[*]:4},driver"
  sleep 3; machines.sh heal
}

split() {
  local IFS=,
  fault split "${m[*]::3}"; machines.sh partition "${m[*]::3}" "${m[*]:3}"
  sleep 5; machines.sh heal
}

one_way() {
  local IFS=,
  fault one-way "${m[*]::2}"; machines.sh drop "${m[0]}" "${m[*]:1},driver"; machines.sh drop "${m[*]:2},driver" "${m[1]}"
  sleep 3; machines.sh heal
}

# The validators that find their disk full stop, and are started again once there is room.
full_disks() {
  local machine
  for machine in "${m[@]::3}"; do
    fault full-disk "$machine"
    fallocate --length 1T "$MACHINES/$machine/filler" 2>/dev/null || true
    cat /dev/zero >>"$MACHINES/$machine/filler" 2>/dev/null || true
  done
  sleep 3; rm "$MACHINES"/*/filler; sleep 2; everywhere start "${m[@]::3}"
}

# One machine loses its disk, and another gets back a copy that is some seconds old.
lost_disks() {
  local folder
  stop TERM "${m[1]}"
  for folder in "$MACHINES/${m[1]}"/host/*/; do cp -a "$folder/data" "$folder/old"; done
  start "${m[1]}"; healthy; sleep 3
  fault wipe "${m[0]}"; fault restore "${m[1]}"
  machines.sh power-off "${m[@]::2}"; everywhere wipe "${m[@]::2}"
  for folder in "$MACHINES/${m[1]}"/host/*/; do mv "$folder/old" "$folder/data"; done
  power_on "${m[@]::2}"
}

# docs/recovery.md promises that this needs no operator, and loses nothing.
three_lost_disks() {
  fault runbook "${m[@]:4}"; machines.sh power-off "${all[@]}"; everywhere wipe "${m[@]:4}"
  five_first
}

# This follows docs/recovery.md, which promises that the cut keeps every confirmed block.
four_lost_disks() {
  local ledger machine sources proposal shared every=(cash title customs insurance fx pool)
  shared=$(mktemp -d) && chmod 777 "$shared"
  sleep 5
  fault runbook "${m[@]:3}"; machines.sh power-off "${all[@]}"; everywhere wipe "${m[@]:3}"; machines.sh power-on "${all[@]}"
  for ledger in "${every[@]}"; do
    sources=()
    for machine in "${m[@]::3}"; do
      sources+=(--from "$shared/$ledger$machine.tar.gz")
      machines.sh on "$machine" calltree validator backup "$MACHINES/$machine/host/$ledger"-v* "${sources[-1]}"
      chmod a+r "${sources[-1]}"
    done
    for machine in "${m[@]}" "${m[@]::3}"; do
      machines.sh on "$machine" calltree recover "$MACHINES/$machine/host/$ledger"-v* "${sources[@]}" --cut "$shared/$ledger.cut"
    done >>recover.txt
    fault cut "$shared/$ledger.cut"
  done
  everywhere start "${all[@]}"
  calltree accept "$shared"/*.cut
  calltree propose cut @all "$shared"/*.cut --timeout 60s --out proposals
  for proposal in proposals/*.proposal; do pass "$(basename "$proposal" .proposal)" "$proposal"; done
  healthy; fault resume "${every[@]}"
  rm -r "$shared"
}

# replace FOLDER LOG CLOCK PROGRAM... runs one of the devnet's programs in a validator's place. They read the error of
# their clock from standard input, and stop when that ends.
replace() {
  local machine=${1#"$MACHINES"/}
  machines.sh on "${machine::1}" "${@:4}" "$1/validator.toml" < <(echo "$3"; exec sleep 120 3>&-) >>"$1/$2" 2>&1 3>&- &
  echo $! >"$1/pid"
  disown
}

# A paused leader is replaced, so the lead comes round to the two rogues. They then become honest.
pass_the_lead() {
  local machine
  for machine in "${rogues[@]:2}"; do signal STOP "$machine"; sleep 1; signal CONT "$machine"; sleep 0.5; done
  sleep 2; everywhere "stop KILL" "${rogues[@]::2}"; everywhere start "${rogues[@]::2}"
}

liars() {
  local machine folder how=$RANDOM
  for machine in "${rogues[@]::2}"; do
    fault lie "$machine"; stop KILL "$machine"
    for folder in "$MACHINES/$machine"/host/*/; do replace "$folder" lies 0s calltree-liar --how "${lies[how++ % ${#lies[@]}]}"; done
  done
  pass_the_lead
}

# Some ledgers have two clocks ahead, and the others two behind.
skew() {
  local machine folder errors=(1h -1h 5s) error=$RANDOM n
  for machine in "${rogues[@]::2}"; do
    fault skew "$machine"; stop KILL "$machine"; n=$error
    for folder in "$MACHINES/$machine"/host/*/; do replace "$folder" log "${errors[n++ % 3]}" calltree devnet-child; done
  done
  pass_the_lead
}

# rotate MACHINE LEDGER puts a newcomer beside the validator that it replaces. Its ports count the validators so far.
rotate() {
  local host=$MACHINES/$1/host leaver name seat address=127.0.1.$(($1 + 1)) port
  leaver=$(echo "$host/$2"-v*) seat=${leaver##*-v} name=${leaver##*/}r
  port=$((8000 + 3 * $(echo "$MACHINES"/*/*/*-v*/ | wc -w)))
  fault rotate "$2" "${seat::1}"
  machines.sh on "$1" mkdir -p new retired
  machines.sh on "$1" calltree validator init "new/$name" --name "$name" --ledger "$2" \
    --peer-address "$address:$port" --api-address "$address:$((port + 1))" >/dev/null
  machines.sh on "$1" cp "$leaver/genesis.pb" "new/$name"
  enact "$2" rotation "${seat::1}" "$host/../new/$name/public.json"
  mv "$host/../new/$name" "$host"; start "$1"
  timeout 60 tail --pid "$(<"$leaver/pid")" -s 0.05 -f /dev/null
  # The power fails as soon as the leaver has gone, and its keys must stay erased.
  fault power-loss "$1"; machines.sh power-off "$1"
  mv "$leaver" "$host/../retired"; power_on "$1"
}

# All seven validators of one ledger are replaced.
rotations() {
  local machine ledger=${ledgers[RANDOM % 4]}
  for machine in "${m[@]}"; do rotate "$machine" "$ledger"; healthy; done
}

shuffle() {
  local -n items=$1
  local i j item
  for ((i = ${#items[@]} - 1; i > 0; i--)); do j=$((RANDOM % (i + 1))) item=${items[i]} items[i]=${items[j]} items[j]=$item; done
}

trouble() {
  RANDOM=$1
  local episode m=("${all[@]}") rogues=("${all[@]}")
  local episodes=(kills pauses restarts power_loss blackout double_blackout partitions split one_way lost_disks three_lost_disks
    full_disks liars liars skew rotations)
  [[ -z ${2:-} ]] || episodes=("$2")
  shuffle episodes; shuffle rogues
  for episode in "${episodes[@]}"; do
    sleep 2; shuffle m
    $episode
    healthy
  done
} 3>&1 >&2

keep_logs() {
  local log
  mkdir logs
  for log in "$MACHINES"/*/*/*-v*/log; do cp "$log" "logs/$(basename "$(dirname "$log")")"; done
}

if [[ $1 == trouble ]]; then
  "$@"
  exit
fi
mkdir "$1"; cd "$1"
mapfile -t addresses < <(machines.sh addresses)
consortium.sh found net <(echo '{"genesis": {"accounts": 200, "cargoes": 20000}}') "${addresses[@]}" >/dev/null
# With a short log, a validator that has lost its disk needs a snapshot.
sed -i 's/^block_log_mib = .*/block_log_mib = 1/' net/*/*/validator.toml
for machine in "${all[@]}"; do
  mv "net/$machine" "$MACHINES/$machine/host"
  chown -R --reference "$MACHINES/$machine" "$MACHINES/$machine/host"
done
trap keep_logs EXIT
export CALLTREE_NETWORK=$PWD/net/driver
everywhere start "${all[@]}"
healthy
everywhere deploy "${ledgers[@]}"
[[ ${3:-} != four_lost_disks ]] || cuts=true
promises --calltree calltree --seed "$2" --rate "${RATE:-200}" --cuts="${cuts:-false}" --network net/driver \
  --validators "$MACHINES/*/*/*-v*" --during "exec $here/hosts.sh trouble $2 ${3:-}"
