#!/bin/bash
# A validator leaves its seat, and runs on as a keeper, here with the only copy of the oldest history. Its admin address is closed, although
# /live gives "200 while the process runs". So ValidatorDown ("the process is gone") pages, and a probe of /live would have it killed.
# CONTROL=1: it keeps its seat.
SEATS=5; . "$(dirname "$0")/standalone.inc"
prepare; for v in v0 v1 v2 v3; do setting $v archive_mib 1; done; launch; fill 60
for v in v0 v1 v2 v3; do within 90 above $v history_from_height 1 || bad "$v has pruned nothing"; done
[ -n "$CONTROL" ] || { gov remove-seat bank v4; within 60 test -f v4/data/retired || bad "v4 has not retired"; }
sleep 20; kill -0 ${pid[v4]} || bad "v4 has ended: $(tail -1 v4.log)"
status=$(curl -s --noproxy '*' -m 10 -o /dev/null -w '%{http_code}' "http://$(sed -n "s/^admin_listen = '\(.*\)'/\1/p" v4/validator.toml)/live")
[ $status = 200 ] && ok "/live answers"
fault "v4 runs, but its /live does not answer. Its last line: $(tail -1 v4.log)"
