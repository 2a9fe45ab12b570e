#!/usr/bin/env bash
# Sets up Harbourline over several hosts for a benchmark, with the commands of docs/operating.md. One person makes
# every key here, so it is not for a real consortium. It uses the calltree on the PATH.
set -euo pipefail

usage() {
  cat >&2 <<'END'
usage: consortium.sh found FOLDER WORKLOAD ADDRESS...
         Makes FOLDER/driver for bench --network, and FOLDER/0, FOLDER/1... for the four or more hosts at these
         addresses. The first state and the regions are those of the WORKLOAD file, of which only the head is read.
         Ports are 7000 and up, three for each validator. It heeds ENGINE, SCHEME, ARCHIVE_MIB (0) and
         LIMITS, such as "trees = 80000, locks_per_root = 20000".
       consortium.sh start HOST-FOLDER
         Starts those of the host's validators that are not running. Each has a `log` and a `pid` in its folder.
       consortium.sh rotate FOLDER LEDGER SEAT
         Replaces the seat's validator by a new one on the same host, and returns once the ledger is healthy. Run it on
         that host, in a copy of the whole FOLDER, and rotate only one seat of a ledger: the other founders approve.
         Newcomers take ports from 12000 up. The data of leavers that have ended is deleted.
       consortium.sh sample HOST-FOLDER
         Prints a line for each running validator: Unix time, name, CPU seconds, resident MiB, then MiB of order, state and archive.
END
  exit 2
}

# The busiest comes first.
kinds=(cash title fx customs insurance pool)
contracts=(bank registry desk office cover fund)
members=(inst{01..40} ratefeed customs treasury)
seats=7

first_state() { calltree workload --workload "$1/first.jsonl" --first-state "$2"; }

toml_list() { printf '[%s]' "$(printf '"%s", ' "$@")"; }

# init_validator HOST NAME PORT takes three ports.
init_validator() {
  local address=${addresses[$1]} ledger=${2%-v*}
  calltree validator init "$1/$2" --name "$2" --ledger "$ledger" --state "../$ledger.jsonl" \
    --peer-address "$address:$3" --api-address "$address:$(($3 + 1))" --admin-listen "127.0.0.1:$(($3 + 2))" >/dev/null
  sed -i "s/^archive_mib = .*/archive_mib = ${ARCHIVE_MIB:-0}/" "$1/$2/validator.toml"
}

# found_ledger NAME CONTRACT FIRST takes the seven places from FIRST on, which go round the hosts. Seat 0 leads at
# first, so it gets the place whose host has the fewest leaders. Among those it takes the last host, because the first
# ones have two validators of the busiest ledgers.
found_ledger() {
  local ledger=$1 contract=$2 first=$3 hosts=${#addresses[@]} lead=0 publics=() seat hash
  for ((seat = 1; seat < seats; seat++)); do
    local this=$(((first + seat) % hosts)) best=$(((first + lead) % hosts))
    if ((leaders[this] * hosts - this < leaders[best] * hosts - best)); then lead=$seat; fi
  done
  ((++leaders[(first + lead) % hosts]))
  for ((seat = 0; seat < seats; seat++)); do
    local place=$((first + (lead + seat) % seats))
    local host=$((place % hosts)) name=$ledger-v$seat
    init_validator "$host" "$name" $((7000 + 3 * place))
    cp first.jsonl "$host"
    publics+=("$host/$name/public.json")
  done
  hash=$(first_state . "$ledger" | sha256sum)
  cat <<END

[[ledger]]
name = "$ledger"
engine = "${ENGINE:-}"
scheme = "${SCHEME:-}"
contracts = {$contract = 2}
limits = {${LIMITS:-}}
state_sha256 = "${hash%% *}"
validators = $(toml_list "${publics[@]}")
END
}

found() {
  local folder=$1 workload=$2 addresses=("${@:3}") leaders=() founded=0 regions region kind member validator
  mkdir "$folder"
  sed '/"at_ms"/Q' "$workload" >"$folder/first.jsonl"
  cd "$folder"
  printf '%s\n' "${addresses[@]}" >addresses
  regions=$(sed -En '1s/.*"regions": *([1-9][0-9]*).*/\1/p' first.jsonl)
  for member in "${members[@]}" auditor; do calltree member init "$member" driver >/dev/null; done
  members=("${members[@]/%/.json}")
  {
    echo 'name = "harbourline"'
    echo "members = $(toml_list "${members[@]/#/driver/members/}")"
    echo 'auditors = ["driver/members/auditor.json"]'
    # Each kind goes round the hosts before the next, so that no host gets more than its share of the busiest.
    for kind in "${!kinds[@]}"; do
      for ((region = 1; region <= ${regions:-1}; region++)); do
        local suffix=-$region
        found_ledger "${kinds[kind]}${suffix%-1}" "${contracts[kind]}" $((founded++ * seats))
      done
    done
  } >plan.toml
  calltree genesis assemble plan.toml driver/genesis.pb
  for validator in */*/validator.toml; do cp driver/genesis.pb "${validator%/*}"; done
}

# The first states are large, so each host writes its own.
start() {
  cd "$1"
  local validator
  for validator in */; do
    local state=${validator%-v*}.jsonl
    if [[ ! -e $state ]]; then
      first_state . "${validator%-v*}" >partial
      mv partial "$state"
    fi
  done
  sync --file-system .
  for validator in */; do running "$validator" || launch "$validator"; done
}

launch() {
  # As deploy/calltree@.service does. The limit lets a leader raise its priority, and only the hard limit or root can grant it.
  echo 1000000 >/proc/self/timerslack_ns
  ulimit -S -e hard
  calltree validator "$1" </dev/null >>"$1/log" 2>&1 &
  echo $! >"$1/pid"
}

# Operators would run these commands on machines of their own.
operator() { nice -n 19 calltree "$@"; }

rotate() {
  cd "$1"
  local ledger=$2 seat=$3 addresses founder host number=0 name validator other
  mapfile -t addresses <addresses
  founder=$(echo */"$ledger-v$seat")
  host=${founder%/*}
  mkdir -p "$host/.newcomers"
  until mkdir "$host/.newcomers/$number" 2>/dev/null; do ((++number)); done
  name=$ledger-v$seat-$number
  init_validator "$host" "$name" $((12000 + 3 * (number * ${#addresses[@]} + host)))
  cp driver/genesis.pb "$host/$name"
  local proposal=$host/$name/rotation.proposal
  operator propose rotation "$ledger" "$seat" "$host/$name/public.json" --network driver --out "$proposal" >/dev/null
  for ((other = 1; other <= 5; other++)); do
    operator approve "$proposal" --validator */"$ledger-v$(((seat + other) % seats))" >/dev/null
  done
  operator enact "$proposal" --network driver >/dev/null
  cd "$host"
  for validator in "$ledger-v$seat"*/; do
    if [[ -e $validator/data/retired ]] && ! running "$validator"; then rm -rf "$validator"/data/{order,state,archive}; fi
  done
  launch "$name"
  operator health "$ledger" --network ../driver --wait 5m >/dev/null
}

running() { [[ -s $1/pid && /proc/$(<"$1/pid")/cwd -ef . ]]; }

sample() {
  cd "$1"
  local validator
  for validator in */; do
    running "$validator" || continue
    # Files vanish while du counts them.
    echo "$EPOCHSECONDS ${validator%/} $(ps -o cputimes=,rss= -p "$(<"$validator/pid")" | awk '{print $1, int($2 / 1024)}')" \
      "$(du -sm "$validator"/data/{order,state,archive} 2>/dev/null | cut -f1 | xargs)"
  done
}

case ${1:-} in
found) (($# >= 7)) || usage ;;
rotate) (($# == 4)) || usage ;;
start | sample) (($# == 2)) || usage ;;
*) usage ;;
esac
"$@"
