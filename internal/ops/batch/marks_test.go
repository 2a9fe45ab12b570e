package batch

import (
	"strings"
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

func TestOnlyAFilesOwnEndMarkSaysThatItsLinesWereSent(t *testing.T) {
	owner := idKey{ledger: "cash", submitter: "alice"}
	march, april := Prefix{name: "pay", args: []byte(`"march"`)}, Prefix{name: "pay", args: []byte(`"april"`)}
	markOf := func(p Prefix) *client.Outcome {
		line := p.mark(owner, markEnded)
		intent := request.Intent(&wire.Call{Method: line.Method, Args: line.Args, Signers: line.Signers})
		return &client.Outcome{Outcome: &wire.Outcome{Status: wire.Status_STATUS_REJECTED, Intent: intent[:]}}
	}
	old := &client.Outcome{Outcome: &wire.Outcome{Status: wire.Status_STATUS_REJECTED}}
	if err := april.checkMarks(owner, old, markOf(april)); err != nil {
		t.Errorf("its own mark: %v", err)
	}
	for want, marks := range map[string][2]*client.Outcome{
		"which had other lines":     {markOf(april), markOf(march)},
		"too long ago to say which": {old, old},
	} {
		if err := april.checkMarks(owner, marks[0], marks[1]); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %.110v, want %q", err, want)
		}
	}
}
