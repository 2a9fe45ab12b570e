#!/bin/bash
# The bank's database is in EUC_JP, which stores the character U+00A6 and gives it back as U+FFE4. A member pays with that in a memo, and the
# bank cannot confirm yet. Nothing is lost or restored. The audit must reconcile, and sales must go on after a restart of the connector.
# CONTROL=1: the memo is plain. Run it from the root of a checkout.
source tools/faults/outside-common.inc
new_database EUC_JP; bank_tables
sql <<'END' || bad "the trigger"
create function not_yet() returns trigger language plpgsql as $$ begin raise 'not yet'; end $$;
create trigger not_yet before update on accounts for each row when (new.outgoing < old.outgoing) execute function not_yet();
END
core=postgres://bank@127.0.0.1/postgres
cat >shop.star <<'END'
def sell(ctx, memo):
    return ctx.call("a/core.pay", {"from": "alice", "to": "bob", "amount": 1, "memo": memo})
method(sell, takes = {"memo": str}, any_member = True)
END
up; q devnet deploy a shop.star; database_port "$core" --patience 20s
behind connector.log "$C" port run a/core --postgres "$core" --as bank; connector=$last
memo='a\u00a6b'; [ -z "$CONTROL" ] || memo=ab
q call a/shop.sell "{\"memo\": \"$memo\"}" --as alice --patience 20s
"$C" port audit a/core --postgres "$core" --as bank >audit 2>&1; audited=$?
kill $connector; wait $connector; behind connector.log "$C" port run a/core --postgres "$core" --as bank; sleep 6
"$C" call a/shop.sell '{"memo": "plain"}' --as alice --patience 10s >out 2>&1; sold=$?
((audited == 0 && sold == 0)) || fault "nothing was lost, but the audit ends with $audited: $(grep -m 1 differ audit)." \
  "After a restart of the connector, another sale ends with $sold: $(tail -n 1 out)"
echo "ok: the audit reconciles, and sales go on"
