package judge

import (
	"testing"

	"harbourline.example/calltree/tools/promises/record"
	"harbourline.example/calltree/wire"
)

func TestARerunIsExcusedOnlyByAFirstRunThatHadEnded(t *testing.T) {
	first := func(nonce string, decidedMs int64) []*wire.Outcome {
		return []*wire.Outcome{{Status: wire.Status_STATUS_REFUSED, Attempt: 1, Nonce: []byte(nonce), DecidedMs: decidedMs}}
	}
	for name, c := range map[string]struct {
		listed  []*wire.Outcome
		excused bool
	}{
		"after the first run":     {first("mine", 100), true},
		"beside the first run":    {first("mine", 101), false},
		"after another's run":     {first("other", 100), false},
		"with no run in the list": {nil, false},
	} {
		rerun := &wire.Outcome{Status: wire.Status_STATUS_REHEARSED, Attempt: 1, Nonce: []byte("mine"), StartedMs: 100, Repeated: true}
		var j judge
		j.checkAttempts(&record.Call{DryRun: true, Sends: []*record.Send{{Outcome: rerun}}}, c.listed)
		if c.excused != (len(j.Violations) == 0) {
			t.Errorf("%s: %v", name, j.Violations)
		}
	}
}
