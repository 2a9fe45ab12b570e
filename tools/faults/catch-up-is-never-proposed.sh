#!/usr/bin/env bash
# A ledger is recovered by a cut, so its timer is held. The operators ask only for `propose timers --catch-up`, as health advises after an
# outage. That must draft a catching up, and the timer must stay held. CONTROL=1 leaves the command out. NOCUT=1 leaves the cut out, and
# the command then drafts nothing. Run it from the root of a checkout.
source tools/faults/operator-common.inc
found a
cat >t.star <<'END'
def arm(ctx):
    ctx.schedule("x", ctx.time_ms + 12000, "ring", {})
def ring(ctx):
    ctx.put("rung", True)
method(arm, any_member = True)
method(ring)
END
govern contract a t --source t.star; q call a/t.arm --as bob
if [ -z "${NOCUT:-}" ]; then shipped a; lose_disks a; cut_ledger a; reopen a; sleep 10; fi
if [ -z "${CONTROL:-}" ]; then
  show propose timers a --catch-up --as auditor --out p; [ -s p ] || fault "--catch-up drafts nothing: $(<out)"
  for v in $(folders a); do q approve p --validator $v; done; q enact p
fi
sleep 4; q timers a --as auditor
[ -n "${NOCUT:-}" ] || grep -q '^1 timers' out || fault "--catch-up has released the held timer, and it has fired"
ok "nothing was released"
