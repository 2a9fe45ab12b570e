#!/bin/bash
# Writes into a folder every log that the tests and the simulator of a released commit make, one file for each ledger.
#
#   record.sh COMMIT FOLDER
#
# format2.tar.zst holds some of the files of 93253d6, and format3.tar.zst some of e5075f8: the fewest bytes that reach every
# statement that any of them reaches, and then a sample of the rest. format4.tar.zst was chosen so among the files of
# 397c831 that have under 400 KB, and format5.tar.zst is a random sample of the smaller files of e06120f6.
# A log of a contract that released_test.go does not have is of no use.
set -euo pipefail
export LOGS=$(realpath "$2")
here=$(dirname "$(realpath "$0")") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
git -C "$here/../../../.." archive "$1" | tar -x -C "$work"
cd "$work"
cp "$here/record.go.txt" internal/testing/testbed/record.go
sed -i 's|^\tbegan := time.Now()|\tl.begin()\n&|; s|^\tl.Executing = .*|&\n\tl.record(Encode(payload), result)|' internal/testing/testbed/ledger.go

cp "$here/later_test.go.txt" internal/ledger/later_test.go
go test ./internal/ledger -run TestRecordLaterFields -count 1 || true
rm internal/ledger/later_test.go

for package in internal/ledger contract/script contracttest harbourline internal/scenario/workload examples/booking examples/bridge; do
  cat >"$package/record_test.go" <<END
$(grep -h '^package ' "$package"/*_test.go | sort | tail -1)

import (
	"testing"

	"harbourline.example/calltree/internal/testing/testbed"
)

func TestMain(m *testing.M) {
	m.Run()
	testbed.Dump("$(basename "$package")", nil)
}
END
  go test "./$package" -count 1 || true
done

cat >internal/testing/sim/record_test.go <<'END'
package sim

import (
	"fmt"
	"testing"

	"harbourline.example/calltree/internal/testing/testbed"
)

func TestRecord(*testing.T) {
	for seed := range uint64(120) {
		w := &world{}
		run(seed+1, w)
		testbed.Dump(fmt.Sprint("sim", seed+1), func(string) map[string][]testbed.Step {
			scripts := map[string][]testbed.Step{}
			for path, s := range w.scripts {
				scripts[path] = []testbed.Step{}
				for _, each := range s.steps {
					step := testbed.Step{Operation: uint8(each.operation), Key: each.key, Amount: each.amount, Index: each.child}
					if each.operation == start || each.operation == forward {
						step.Key, step.Child = s.children[each.child].method(), s.children[each.child].path
					}
					scripts[path] = append(scripts[path], step)
				}
			}
			return scripts
		})
	}
}
END
go test ./internal/testing/sim -run TestRecord -count 1
