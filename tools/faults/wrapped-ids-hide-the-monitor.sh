#!/usr/bin/env bash
# Thread ids begin again at their limit just after a process has started. The slack must still go to the runtime's monitor.
# CONTROL=1 leaves the ids alone. It sets the next id, so give it a process namespace of its own. Run it from the root of a checkout.
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
[ "$(cat /proc/sys/kernel/ns_last_pid)" -lt 100 ] || { echo "set-up failed: this is no new process namespace"; exit 2; }
go test -c -o "$work/test" ./internal/validator/process || exit 2
limit=$(</proc/sys/kernel/pid_max)
for left in $(seq 3 9); do
  [ -n "${CONTROL:-}" ] || echo $((limit - left)) >/proc/sys/kernel/ns_last_pid || exit 2
  "$work/test" -test.run TestTheMonitorIsTheThreadWithTheNextID || { echo "FAULT: another thread was taken for the monitor"; exit 1; }
done
echo "ok: the monitor was found"
