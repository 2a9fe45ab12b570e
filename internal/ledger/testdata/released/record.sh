#!/bin/bash
# Writes into a folder every log that the tests and the simulator of a released commit make, one file for each ledger.
#
#   record.sh COMMIT FOLDER
#
# format2.tar.zst holds some of the files of 93253d6, and format3.tar.zst some of e5075f8: the fewest bytes that reach every
# statement that any of them reaches, and then a sample of the rest. format4.tar.zst was chosen so among the files of
# 397c831 that have under 400 KB, and format5.tar.zst is a random sample of the smaller files of e06120f6.
# format6.tar.zst has those files of b4049aa6's tests that have cuts, settlements or deposits, and a sample of the rest.
# format7.tar.zst has files of 356aa418: those of under 100 KB that reach a statement which no smaller one does, and a sample of
# the simulators'.
# The script fits the latest release. For an earlier one, take the script from the commit that added its files.
# A log of a contract that released_test.go does not have is of no use.
# Nor is one that proposes the next format, which its release refused only because it did not know it.
set -euo pipefail
export LOGS=$(realpath "$2")
here=$(dirname "$(realpath "$0")") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
git -C "$here/../../../.." archive "$1" | tar -x -C "$work"
cd "$work"
cp "$here/record.go.txt" internal/testing/testbed/record.go
sed -i internal/testing/testbed/ledger.go -f - <<'END'
s|^\tbegan := time.Now()|\tl.begin()\n&|
s|^\tl.Executing = .*|&\n\tl.record(Encode(payload), result, false)|
s/^\t\(consortium \[\]\*Ledger\|Saved \[\]byte\)$/&\n\tat *block/
s|return Checkpoint{\(.*\)} }|l.begin(); return Checkpoint{\1, l.at} }|
s|^\tl.Store = maps.Clone(from.Store)|&\n\tl.at = from.at|
END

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
		testbed.Dump(fmt.Sprint("sim", seed+1), func() map[string][]testbed.Step {
			scripts := map[string][]testbed.Step{}
			for path, s := range w.scripts {
				scripts[path] = []testbed.Step{}
				for _, each := range s.steps {
					step := testbed.Step{Operation: uint8(each.operation), Key: each.key, Amount: each.amount, Index: each.child}
					switch { // Later verbs have the last numbers in released_test.go.
					case each.operation == ask && s.node.outside == nil:
						step.Operation = 18
					case each.operation == ask, each.operation == appendEntry:
						step.Operation += 6
					case each.operation > ask:
						step.Operation -= 2
					}
					if each.operation == start || each.operation == forward {
						step.Key, step.Child = s.children[each.child].method(), s.children[each.child].path
					}
					scripts[path] = append(scripts[path], step)
				}
			}
			return scripts
		})
		RunSettlement(seed + 1)
		testbed.Dump(fmt.Sprint("settlement", seed+1), nil)
	}
}
END

# The deals of the search for cuts are run by the contract that released_test.go has. Their judge misses its traces.
sed -i 's|Program: program{w}|Program: recorded{program{w}}|' internal/testing/sim/cuts/draw.go
cat >internal/testing/sim/cuts/record_test.go <<'END'
package cuts

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/testing/testbed"
)

func TestRecord(*testing.T) {
	for seed := range uint64(128) {
		w := &world{Hazards: Hazards{
			OldFormats: seed&1 > 0, Expiry: seed&2 > 0, Rivals: seed&4 > 0, Settlements: seed&8 > 0,
			Ports: seed&16 > 0, Delegates: seed&32 > 0, Governance: seed&64 > 0,
		}}
		run(seed, w)
		testbed.Dump(fmt.Sprint("cuts", seed), func() map[string][]testbed.Step {
			scripts := map[string][]testbed.Step{}
			for _, d := range w.deals {
				for place, p := range d.parts {
					scripts[p.name] = p.steps(w.Ports && (slices.Index(w.deals, d)+place)%2 == 0)
				}
			}
			return scripts
		})
	}
}

type recorded struct{ program }

func (r recorded) Method(string) contract.Handler { return r }

func (r recorded) Run(host contract.Host, args []byte) []byte {
	var deal, place int
	must(fmt.Sscanf(string(args), `"%d-%d"`, &deal, &place))
	own := r.deals[deal].parts[place]
	return simulated{own.name: own.steps(r.Ports && (deal+place)%2 == 0)}.Run(host, args)
}

func (p *part) steps(asks bool) (steps []testbed.Step) {
	do := func(verb string, step testbed.Step) {
		step.Operation = uint8(slices.Index(simulatedVerbs, verb))
		steps = append(steps, step)
	}
	if p.hot {
		do("put", testbed.Step{Key: "hot"})
	}
	do("open", testbed.Step{Key: "runs/" + p.name})
	do("add", testbed.Step{Key: "runs/" + p.name, Amount: 1})
	if asks {
		do("ask", testbed.Step{Key: p.name})
	}
	for i, child := range p.children {
		if do("start", testbed.Step{Key: child.method(), Child: child.name}); !p.parallel {
			do("wait", testbed.Step{Index: i})
		}
	}
	for i := 0; p.parallel && i < len(p.children); i++ {
		do("wait", testbed.Step{Index: i})
	}
	return steps
}

type simulated map[string][]testbed.Step
END
sed -n '/^var simulatedVerbs/,$p' "$here/../../released_test.go" >>internal/testing/sim/cuts/record_test.go
go test ./internal/testing/sim ./internal/testing/sim/cuts -run TestRecord -count 1
