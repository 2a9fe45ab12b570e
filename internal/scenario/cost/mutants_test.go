//go:build unix

package cost

import (
	"fmt"
	"path/filepath"
	"regexp"
	"testing"

	"harbourline.example/calltree/internal/testing/overlay"
)

// faults have each stalled a ledger. The edit takes the fix out again.
var faults = []struct{ name, search, file, text, wrong string }{
	{"a list in many packed runs", "Messages", "internal/protocol/untrusted/untrusted.go", "if found.scattered {", "if false {"},
	{
		"arguments without commas", "Arguments", "contract/tokens.go", "reach(text)+1",
		`max(reach(text), strings.IndexFunc(view(text), func(c rune) bool { return strings.ContainsRune("\",:[]{} ", c) }))+1`,
	},
	{
		"every release judges every waiter", "Holds", "internal/ledger/hold/wake.go",
		"func (t *Table) Next() *Waiter {",
		"func (t *Table) Next() *Waiter {\n\tdefer func(format uint32) { t.Format = format }(t.Format)\n\tt.Format = 2",
	},
	{"a peer is not charged for what is read and sent for it", "Handlers", "internal/order/simplex/replica/replica.go",
		"r.config.Budget.Charge(from, r.spent)", ""},
	{"a scan walks over deleted keys", "State", "internal/validator/store/store.go", "&s.gaps, prefix", "nil, prefix"},
	{"brackets on the left of an assignment", "Starlark", "contract/script/guard.go", "if !g.format2 {", "if false {"},
	{
		"a replaced record is loaded for nothing", "State", "internal/ledger/hold/table.go",
		"t.count(len(fresh.committed) / loadedBytes)", "",
	},
}

// Without -for, this only checks that each edit still applies.
func TestTheSearchFindsEachFaultWhoseFixIsTakenOut(t *testing.T) {
	for _, fault := range faults {
		t.Run(fault.name, func(t *testing.T) {
			edit := overlay.Edit{File: filepath.Join("..", "..", "..", fault.file), Text: fault.text, Wrong: fault.wrong}
			if edit.Apply(t); *searchFor == 0 {
				return
			}
			args := []string{"-run", "^Test" + fault.search + "$", "-seed", fmt.Sprint(*seed), "-for", searchFor.String()}
			line := overlay.Catch(t, edit, "too costly", args...)
			in, run := decodeInput(regexp.MustCompile(`-input (\w+)`).FindStringSubmatch(line)[1]), targets[fault.search]
			fixed := run.confirm(in, run(in))
			if t.Logf("with the fix it takes %.50v", fixed); fixed.worst() > limit {
				t.Error("the search has found some other fault")
			}
		})
	}
}
