#!/bin/bash
# A stopped validator is backed up into a pipe whose reader has stalled, as ssh does on a dead link. `timeout`, a closed terminal or Ctrl-C
# sends one signal, which the command swallows. It keeps the folder's lock, so the validator cannot start. CONTROL=1: the reader reads.
. "$(dirname "$0")/standalone.inc"
prepare; launch; fill 20; signal TERM v0; mkfifo pipe
if [ -n "$CONTROL" ]; then cat <pipe >/dev/null & else sleep 100 <pipe & fi; pid[reader]=$!
"$C" validator backup v0 pipe & pid[backup]=$!
sleep 3; kill -TERM ${pid[backup]} 2>/dev/null
gone() { ! kill -0 ${pid[backup]} 2>/dev/null; }
within 40 gone && { start v0; healthy; ok "the command has ended, and the validator runs"; }
fault "40 s after SIGTERM the command still runs, and a start says: $(timeout 5 "$C" validator v0 2>&1 | tail -1)"
