package api

import (
	"fmt"
	"testing"

	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/wire"
)

func TestAReplayFromBeforeACutEndsNoWaitForTheSameCallUnderThatCut(t *testing.T) {
	refusal := &wire.Outcome{
		Status: wire.Status_STATUS_REFUSED, Attempt: 1,
		Fault: &wire.Fault{Cause: string(reason.OtherCut), Details: []string{"cash", ""}},
	}
	old, fresh := watch{attempt: 1}, watch{attempt: 1, cut: []byte{7}}
	if !old.answeredBy(refusal) || fresh.answeredBy(refusal) {
		t.Error("the refusal must answer only the call that names no cut")
	}
}

// Each new watch is compared with all the others on its subject, under the lock that every submission and block needs.
func TestNoncesOfOneDryRunDoNotPileUpOnOneSubject(t *testing.T) {
	const nonces = 1000
	ws := newWatchers()
	sn := ws.open(nil, &wire.SubmitRequest{})
	for n := range 2 * nonces {
		nonce := fmt.Append(nil, n%nonces)
		ws.add(&watch{subject: subject{submitter: "m", id: "t"}, session: sn, member: "m", dryRun: true, nonce: nonce})
	}
	if len(sn.watches) != nonces {
		t.Errorf("%d nonces have %d watches", nonces, len(sn.watches))
	}
	for _, watches := range ws.bySubject {
		if len(watches) > 1 {
			t.Fatalf("one session has %d watches on one subject", len(watches))
		}
	}
}
