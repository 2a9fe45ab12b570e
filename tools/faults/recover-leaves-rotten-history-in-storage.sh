#!/usr/bin/env bash
# Validators keep old history only in storage (local_history_mib). A file of it rots there (EMPTY=1: it is emptied), and a sound copy is
# elsewhere. `recover` must bring that history back from the copy, or fail. CONTROL=1: the file is deleted instead.
SEATS=4 CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
all=$(folders a)

found a
stop $all
for v in $all; do
  sed -i '/^backup = /d' "$v/validator.toml"
  printf "backup = '%s'\nlocal_history_mib = 1\n" "$work/storage" >>"$v/validator.toml"
done
start $all
run health --as auditor --wait 60s
printf 'def note(ctx, text):\n    ctx.emit("Noted", {"text": text})\nmethod(note, takes = {"text": str}, any_member = True)\n' >n.star
decree contract n --source n.star
head -c $((600 * 45000)) /dev/urandom | base64 -w 60000 |
  awk '{printf "{\"id\":\"N-%d\",\"method\":\"a/n.note\",\"args\":{\"text\":\"%s\"}}\n", NR, $0}' >notes.jsonl
run batch $(named notes.jsonl a/bob) --parallel 8
decree scheme ed25519 # A checkpoint is shipped after each handover.
until=$((SECONDS + 120))
until (($(ls a?/data/archive/stored-from-* 2>/dev/null | wc -l) == 4)) && ! ls a?/data/archive | grep -q '^0*1$' &&
  (($(ls -d storage/a/*/a?/state/000001-* 2>/dev/null | wc -l) >= 4)); do
  ((SECONDS < until)) || give_up "no history has left the disks"
  sleep 1
done
await_shipment a
stop $all
cp -a storage copy
for history in storage/a/*/a?/history; do
  file=$(find "$history" -type f -size +200k | sort | head -n 1)
  [ -n "$file" ] || give_up "no large file of history was shipped"
  if [ -n "${CONTROL:-}" ]; then rm "$file"; elif [ -n "${EMPTY:-}" ]; then : >"$file"; else
    must dd if=/dev/urandom of="$file" bs=1000 seek=100 count=50 conv=notrunc
  fi
done

if ! says recover $all --from copy; then
  ! grep -q -e '--state' -e '--keep' out || give_up "recover has stopped for a choice, before it came to the history: $(tail -n 2 out)"
  echo "ok: recover says: $(tail -n 1 out)" && exit 0
fi
said=$(grep -e ^Rebuilt -e ^a0 out)
start $all
until=$((SECONDS + 60))
until "$calltree" events a --as auditor --everyone --json >history 2>events.log; do
  ((SECONDS < until)) || { says health --as auditor; fault "recover exits with 0:" $said "Then: $(tail -n 1 events.log). $(tail -n 1 out)"; }
  sleep 1
done
(($(grep -c '"name":"Noted"' history) == 600)) || fault "the history has $(grep -c '"name":"Noted"' history) of 600 events"
echo "ok: the history is back"
