#!/usr/bin/env bash
# A record embeds a time, and rounds it as it writes itself. It was stored at 12:00:00.5, and rejected for good at 12:00:00.
# With its precision tagged as not stored, it must be taken at both times. Untagged, it would lose that field, and may be refused,
# but then at both, and for that reason. CONTROL=1: no time is a whole second.
source "$(dirname "$0")/gonode.inc"
node <<'END'
package main

import (
	"encoding/json"
	"time"

	"harbourline.example/calltree/contract"
)

type (
	tagged struct {
		time.Time
		Step time.Duration `json:"-"`
	}
	untagged struct {
		time.Time
		Step time.Duration
	}
)

func (t tagged) MarshalJSON() ([]byte, error)   { return json.Marshal(t.Truncate(t.Step)) }
func (u untagged) MarshalJSON() ([]byte, error) { return json.Marshal(u.Truncate(u.Step)) }

func put[T tagged | untagged](ctx contract.Context, args struct{ At time.Time }) (bool, error) {
	contract.Records[T]("due/").Put(ctx, "loan", T(untagged{args.At, time.Second}))
	return true, nil
}

var methods = map[string]contract.Handler{
	"tagged":   contract.Func(put[tagged], contract.AnyMember),
	"untagged": contract.Func(put[untagged], contract.AnyMember),
}
END
verdicts() {
  for fraction in .5 "${CONTROL:+.25}"; do
    "$calltree" call "bank/desk.$1" "{\"At\":\"2030-01-01T12:00:00${fraction}Z\"}" --as x >out 2>&1
    code=$?
    ((code != 3)) || grep -q 'read again as a main.untagged\|untagged cannot be written.*would drop' out || code='(another rejection)'
    printf %s "$code"
  done
}
codes=$(verdicts tagged)/$(verdicts untagged)
[[ $codes == 00/00 || $codes == 00/33 ]] || fault "the calls exit with $codes: $(tail -n 1 out)"
echo "ok: the time makes no difference, and the calls exit with $codes"
