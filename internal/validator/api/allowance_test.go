package api_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/api"
	"harbourline.example/calltree/internal/validator/throttle"
	"harbourline.example/calltree/wire"
)

func TestSessionsShareAnAllowanceAndTheExcessIsNotOffered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const allowance = 16
		_, b := newServer()
		reports := make(chan []throttle.Backlog, 1)
		connect := servePipes(t, api.New(api.Config{
			Consortium: consortium, Ledger: "cash", Verifier: certify.NewVerifier(), Backend: b,
			Allowance: func(string) int { return allowance }, Report: func(told []throttle.Backlog) { reports <- told },
		}))
		made := 0
		calls := func(count int) (items []*wire.Item) {
			for range count {
				made++
				items = append(items, item(request.SignCall(call(fmt.Sprint(made), "alice"), 1, alice)))
			}
			return items
		}
		first, second := connect().Session(t.Context()), connect().Session(t.Context())
		_ = first.Send(&wire.SubmitRequest{Allowances: true, Items: calls(8)}) // Receive reports any failure.
		<-b.offered
		_ = second.Send(&wire.SubmitRequest{Allowances: true, Items: calls(2)})
		<-b.offered
		must(second.Receive())
		if told := must(second.Receive()).Allowances; len(told) != 1 || told[0].Submitter != "alice" || told[0].Calls != 2+3 {
			t.Errorf("with 2 of the 10 calls, one of two sessions was told %v", told)
		}
		backlogs := []*wire.Backlog{{Submitter: "bob", WaitedMs: 9000}, {Submitter: "alice", WaitedMs: 1000, Kept: 7}}
		_ = first.Send(&wire.SubmitRequest{Items: calls(100), Backlogs: backlogs})
		if offered := <-b.offered; len(offered) != throttle.Most(allowance)-8+1 || !offered[0].Heeds {
			t.Errorf("%d of 100 more calls were offered", len(offered))
		}
		if told := <-reports; len(told) != 1 || told[0] != (throttle.Backlog{Submitter: "alice", Waited: time.Second, Kept: 7}) {
			t.Errorf("the throttle was told %v", told)
		}
	})
}
