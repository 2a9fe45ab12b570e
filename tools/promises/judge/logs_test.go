package judge

import (
	"testing"
	"time"

	"harbourline.example/calltree/tools/promises/record"
)

func TestALogHasEachEntryOnceAndNoGap(t *testing.T) {
	call := &record.Call{Plan: record.Plan{Appends: map[string]string{"a": "log", "b": "log"}}}
	for entries, want := range map[[2]string]int{{`"b"`, `"a"`}: 0, {`"a"`, `"a"`}: 1, {"", `"b"`}: 1} {
		last := record.State{"log/@log/000000000000001": entries[0], "log/@log/000000000000002": entries[1]}
		j := &judge{Record: &record.Record{Last: []record.State{last}}, commits: []*commit{{Call: call}}}
		j.checkLogs()
		if len(j.Violations) != want {
			t.Errorf("%v gives %v", entries, j.Violations)
		}
	}
}

func TestARejectionMayNotRestOnAGuess(t *testing.T) {
	now := time.Unix(1000, 0)
	bump := &record.Call{Plan: record.Plan{Accesses: []record.Access{{Mode: record.Bump, Label: "kept"}}}}
	j := &judge{commits: []*commit{{Call: bump, decided: now}}}
	justified := func(label string, after time.Duration) bool {
		return j.justified(&record.Call{Plan: record.Plan{Shuns: label}}, &record.Send{Code: record.Shunned, Saved: now.Add(after)})
	}
	if !justified("kept", time.Second) || justified("kept", -time.Second) || justified("lost", time.Second) {
		t.Error("only a bump that had committed is a cause")
	}
}
