#!/usr/bin/env bash
# A ledger is recovered from a backup file, confirms a call, and loses power before the kernel has written its cache back.
# It must start again with that call. CONTROL=1 syncs the disk after `recover`. It needs root, for an ext4 image on a loop device.
CALLTREE=${1:+$(realpath "$1")} SEATS=4
source "$(dirname "$0")/cuts.inc"
all=($(folders a))
trap 'kill $(jobs -p) 2>/dev/null; wait; umount "$work/disk"; rm -rf "$work"' EXIT

mkdir disk
truncate -s 8G image
must mkfs.ext4 -q -N 10000 -J size=16 image
plug_in() { must mount -o loop,commit=600 image disk; } # The journal then stands still while the image is copied.
plug_in
# The image has what reached the disk, and nothing that was only in the cache.
cut_power() {
  crash "${all[@]}"
  must cp --sparse=always image cut
  must umount disk
  mv cut image
  plug_in
}
stop_all() {
  kill "${pid[@]}"
  wait "${pid[@]}"
}

found a
run call a/t.go '{"path": []}' --as bob --id before
sleep 25 # A few checkpoints, so that the recovered log does not reach back to the genesis.
stop_all # A restart moves a small state into tables, where any large one is.
start "${all[@]}"
run health --as auditor --wait 60s
stop_all
for v in "${all[@]}"; do
  run validator backup "$v" "$v.tar.gz"
  wipe "$v"
  mkdir "disk/$v" && ln -s "$work/disk/$v" "$v/data"
done
sync -f disk
for v in "${all[@]}"; do run recover "$v" --from "$v.tar.gz"; done
[ -z "${CONTROL:-}" ] || sync -f disk
start "${all[@]}"
run health --as auditor --wait 60s
run call a/t.go '{"path": []}' --as bob --id after

cut_power
start "${all[@]}"
says health --as auditor --wait 40s
healthy=$?
damaged=$(grep -l 'state is damaged' a?.log | wc -l)
((damaged == 0)) || fault "$damaged of 4 validators have discarded the recovered state, and health exits with $healthy"
step status a after --as bob
echo "ok: the recovered ledger survives a power cut"
