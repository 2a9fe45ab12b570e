package judge

import (
	"testing"

	"harbourline.example/calltree/tools/promises/record"
	"harbourline.example/calltree/wire"
)

func TestAPayeeMustBeShownItsPaymentAndNoMore(t *testing.T) {
	paid := func(payee string, parties []string, signers ...string) []record.Entry {
		event := &wire.Event{Name: "paid", Data: []byte(`{"payee":"` + payee + `:1"}`), Signers: signers, Parties: parties}
		return []record.Entry{{Event: event, Receipt: &wire.Receipt{Proof: &wire.Proof{Salt: make([]byte, leastSaltBytes)}}}}
	}
	toBob, bob := paid("bob", nil, "alice", "carol"), []string{"bob"}
	for name, c := range map[string]struct {
		history, shown []record.Entry
		good           bool
	}{
		"its payment":       {toBob, paid("bob", bob, "alice"), true},
		"nothing":           {toBob, nil, false},
		"a co-signer":       {toBob, paid("bob", bob, "alice", "carol"), false},
		"another's payment": {paid("dave", nil, "alice"), paid("dave", bob, "alice"), false},
	} {
		j := &judge{Record: &record.Record{Member: "bob", History: c.history, MemberHistory: c.shown}}
		if j.checkPrivacy(); (len(j.Violations) == 0) != c.good {
			t.Errorf("shown %s: %v", name, j.Violations)
		}
	}
}
