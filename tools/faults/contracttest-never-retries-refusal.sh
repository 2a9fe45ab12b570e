#!/usr/bin/env bash
# A call is refused while a ledger is away, and is sent again under its id once that is back. Real ledgers commit it. `contracttest`
# repeats the old refusal for good. CONTROL=1 sends it under a new id.
source "$(dirname "$0")/bank.inc"
again=INV-1${CONTROL:+b}
cat >t.star <<'END'
def go(ctx):
    if ctx.ledger == "a":
        ctx.call("b/t.go", {})
method(go, takes = {}, any_member = True, called_by = ["a/t"])
END
up --ledgers a,b --members x --seats 4 --scheme ed25519
for l in a b; do must "$calltree" devnet deploy $l t.star; done
must "$calltree" devnet isolate b
"$calltree" call a/t.go --as x --id INV-1 --patience 0s >out 2>&1
[ $? = 4 ] || give_up "the call was not refused: $(tail -n 1 out)"
must "$calltree" devnet heal
must "$calltree" call a/t.go --as x --id "$again" --patience 30s --timeout 60s

mkdir test
cat >test/retry_test.go <<END
package retry

import (
	"testing"
	"time"

	"harbourline.example/calltree/contracttest"
)

func TestRetry(t *testing.T) {
	n := contracttest.New(t, contracttest.Config{Members: []string{"x"}, Ledgers: []contracttest.Ledger{{Name: "a"}, {Name: "b"}}})
	n.Deploy("a", "../t.star")
	n.Deploy("b", "../t.star")
	release := n.HoldBack(contracttest.Message{To: "b"})
	first := n.CallWithID("INV-1", "a/t.go", struct{}{}, "x")
	n.Advance(time.Minute)
	first.MustAbort("unavailable")
	release()
	n.Advance(time.Minute)
	n.CallWithID("$again", "a/t.go", struct{}{}, "x").MustCommit(nil)
}
END
sed 's|^module .*|module example.test/retry|' "$root/go.mod" >test/go.mod
cp "$root/go.sum" test
must go mod edit -C test -require harbourline.example/calltree@v0.0.0 -replace harbourline.example/calltree="$root"
if ! go test -C test >out 2>&1; then
  grep -q 'want it committed' out || give_up "$(cat out)"
  fault "real ledgers commit the retry, but in contracttest: $(grep 'want it committed' out)"
fi
echo "ok: both commit the retry"
