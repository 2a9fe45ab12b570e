package api

import (
	"fmt"
	"testing"

	"harbourline.example/calltree/wire"
)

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
