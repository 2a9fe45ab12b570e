#!/usr/bin/env bash
# Ledger c joins, and only a, which exchanges calls with it, registers it. `health c` must pass, and so must the runbook for six
# lost disks, with no word from b. That last part is expected to fail: after its cut, c waits for b too.
source "$(dirname "$0")/cuts.inc"

found a b
for v in $(folders c); do new_validator "$v" c --ledger-genesis ../c.pb; done
{ sed -n '/^members/p; /^auditors/p' plan.toml; printf '[[ledger]]\nname = "c"\nvalidators = [%s]\n' "$(printf '"%s/public.json",' $(folders c))"; } >c.toml
run genesis assemble --joining c.toml c.pb
start $(folders c)
mkdir net/ledgers && cp c.pb net/ledgers
for _ in {1..100}; do says describe c --as auditor && break; sleep 0.3; done
on a ledger c.pb
[ -z "${CONTROL:-}" ] || on b ledger c.pb
sed -i 's,called_by = \[,&"c/t"\, ,' t.star
for l in a c; do on $l contract t --source t.star; done
run call c/t.go '{"path": ["a"]}' --as bob --id one --patience 30s
sleep 16
step health c --validator c0 --wait 20s

crash $(folders c)
step validator backup c0 c0.tar.gz
wipe $(folders c | tail -n +2)
for v in $(folders c) $(folders c); do step recover "$v" --from c0.tar.gz --cut c.cut; done
start $(folders c)
step accept c.cut
on a cut c.cut
[ -z "${CONTROL:-}" ] || on b cut c.cut
step health c --validator c0 --wait 60s
step status c one --as bob
step call c/t.go '{"path": ["a"]}' --as bob --id two --patience 30s
echo "ok: c is healthy, and comes back with its deal"
