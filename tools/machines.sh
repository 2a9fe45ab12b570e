#!/usr/bin/env bash
# Stands in for several machines on this one. They share its kernel, clock and physical disk, and a loopback with no delay.
# It needs root, Linux, and Debian's iproute2, nftables, e2fsprogs, xfsprogs and procps.
set -euo pipefail

usage() {
  cat >&2 <<'END'
usage: machines.sh with FOLDER COUNT CORES DISK COMMAND...
         Runs COMMAND in private namespaces that have no network but loopback, and ends all that is left when it ends.
         Machine N, from 0, has the address 127.0.1.N+1, a user, CORES of the caller's cores, and at FOLDER/N an ext4
         disk of the size DISK, such as 4G. COMMAND has the address 127.0.0.1 and the cores that are left.
         With 0 CORES, they all share all of them.
       Within COMMAND:
         addresses            prints the machines' addresses
         on N COMMAND...      runs a command on machine N, in its disk
         drop FROM TO         silently loses what FROM send to TO. Each is like 0,2,5 and may include `driver`
         partition ONE OTHER  does so both ways
         heal                 ends every drop and partition
         power-off N...       silences the machines, kills their programs, and loses what they had not synced
         power-on N...        puts them back on the network, with nothing running
END
  exit 2
}

fail() { echo "machines: $*" >&2 && exit 1; }

user() { echo $((60100 + $1)); }

address() { if [[ $1 == driver ]]; then echo 127.0.0.1; else echo "127.0.1.$(($1 + 1))"; fi; }

address_set() {
  local machine
  echo "{ $(for machine in ${1//,/ }; do address "$machine"; done | paste -sd,) }"
}

mount_disk() { mount -o loop "$MACHINES/$1.img" "$MACHINES/$1"; }

with() {
  (($# >= 5)) || usage
  mkdir "$1"
  MACHINES=$(realpath "$1")
  export MACHINES MACHINE_COUNT=$2 MACHINE_CORES=$3
  trap 'rm -f "$MACHINES"/*.img; rmdir "$MACHINES"/*/ "$MACHINES"' EXIT
  unshare --net --mount --pid --fork --mount-proc --kill-child "$0" boot "${@:4}" <&0 &
  # The first process of a namespace ignores gentler signals.
  trap 'kill -KILL $!' INT TERM
  wait $!
}

boot() {
  (($$ == 1)) || usage
  local machine cores taken=$((MACHINE_COUNT * MACHINE_CORES))
  read -ra cores < <(taskset --cpu-list --pid $$ | awk -F': ' '{print $2}' | tr , '\n' |
    awk -F- '{for (core = $1; core <= $NF; core++) printf "%d ", core} END {print ""}')
  ((taken < ${#cores[@]})) || fail "$MACHINE_COUNT machines of $MACHINE_CORES cores leave none of ${#cores[@]} for the command"
  export MACHINE_CORE_LIST=${cores[*]}

  ip link set lo up
  # A machine's connections come from its own address, by a route for its user that goes before the usual ones.
  ip rule add preference 2 table local
  ip rule delete preference 0
  nft -f - <<'END'
table ip machines {
  set off { type ipv4_addr; }
  chain power { type filter hook input priority 0; ip saddr @off drop; ip daddr @off drop; }
  chain links { type filter hook input priority 0; }
}
END
  for ((machine = 0; machine < MACHINE_COUNT; machine++)); do
    local id
    id=$(user $machine)
    ip route add local 127.0.0.0/8 dev lo src "$(address $machine)" table "$id"
    ip rule add preference 1 uidrange "$id-$id" table "$id"
    mkdir "$MACHINES/$machine"
    mkfs.ext4 -q -m 0 -E "root_owner=$id:$id" "$MACHINES/$machine.img" "$1" >/dev/null
    mount_disk $machine
    chmod 700 "$MACHINES/$machine"
  done
  taskset --cpu-list "$(tr ' ' , <<<"${cores[*]:taken}")" "${@:2}"
}

addresses() { for ((machine = 0; machine < MACHINE_COUNT; machine++)); do address $machine; done; }

on() {
  local cores
  read -ra cores <<<"$MACHINE_CORE_LIST"
  ((MACHINE_CORES == 0)) || cores=("${cores[@]:$1*MACHINE_CORES:MACHINE_CORES}")
  cd "$MACHINES/$1"
  exec taskset --cpu-list "$(tr ' ' , <<<"${cores[*]}")" \
    setpriv --reuid "$(user "$1")" --regid "$(user "$1")" --clear-groups env HOME="$PWD" "${@:2}"
}

drop() { nft add rule machines links ip saddr "$(address_set "$1")" ip daddr "$(address_set "$2")" drop; }

partition() { drop "$1" "$2" && drop "$2" "$1"; }

heal() { nft flush chain machines links; }

power-off() {
  local machine
  nft add element machines off "$(address_set "$*")"
  for machine; do kill_programs "$machine"; done
  for machine; do lose_unsynced "$machine"; done
}

# Only the programs that `on` started are visible in this namespace under that user.
kill_programs() {
  local programs
  while programs=$(pgrep --uid "$(user "$1")"); do xargs kill -KILL <<<"$programs" 2>/dev/null || true; done
}

lose_unsynced() {
  local disk=$MACHINES/$1 before
  echo "this must be lost" >"$disk/unsynced"
  before=$(du -sb "$disk" | cut -f1)
  xfs_io -x -c shutdown "$disk"
  # A killed program leaves the process list a moment before its files are closed.
  for _ in {1..250}; do if umount "$disk" 2>/dev/null; then break; else sleep 0.02; fi; done
  if mountpoint -q "$disk"; then fail "$disk is still in use"; fi
  mount_disk "$1"
  [[ ! -s $disk/unsynced ]] || fail "an unsynced write survived, so this was no power loss"
  echo "machine $1 lost power, and $((before - $(du -sb "$disk" | cut -f1))) bytes from the ends of its files"
}

power-on() {
  local machine
  # The kernel would otherwise go on sending what the dead programs had written.
  for machine; do ss --kill --tcp --all src "$(address "$machine")" >/dev/null; done
  nft delete element machines off "$(address_set "$*")"
}

case ${1:-} in
with | boot) ;;
addresses | on | drop | partition | heal | power-off | power-on)
  mountpoint -q "${MACHINES:-}/0" || fail "$1 works only within 'machines.sh with'" ;;
*) usage ;;
esac
"$@"
