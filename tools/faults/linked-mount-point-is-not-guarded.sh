#!/usr/bin/env bash
# The backup's folder has a link in its path, and is a bare mount point. The validator must ship nothing there, and `health` must name
# the step that is missing. After that step it must ship. No table of mounts is read, so the script needs none.
SEATS=4 CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

mkdir -p var/mnt/backup && ln -s var/mnt mnt
found a
crash a0
sed -i "s,^backup = .*,backup = '$work/mnt/backup'," a0/validator.toml
rm -f a0/*.shipped-to
start a0
run health --as auditor --wait 60s
run call a/t.fund --as bob
sleep 15
[ -z "$(find var/mnt/backup -mindepth 1)" ] || fault "the validator has shipped to the bare mount point"
says health --as auditor
grep -q backup-init out || fault "health does not name the step: $(tail -n 2 out)"
step validator backup-init a0
await_shipment a
echo "ok: nothing was shipped until the folder was marked"
