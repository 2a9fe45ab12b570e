package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

func pay(id string, signers ...client.Signer) client.Call {
	return client.Call{ID: id, Method: "cash/bank.pay", Args: fmt.Appendf(nil, "%q", id), Signers: signers}
}

func wantError(t *testing.T, err, kind error, code string) client.Error {
	t.Helper()
	failure, ok := errors.AsType[*client.Error](err)
	if !ok || !errors.Is(err, kind) || failure.Code != code {
		t.Fatalf("got %v, want %v: %s", err, kind, code)
	}
	return *failure
}

// payMany submits calls at once, and requires each to commit with its own result.
func payMany(t testing.TB, c *client.Client, prefix string, count int) {
	t.Helper()
	pending := make([]*client.Pending, count)
	for i := range pending {
		call := pay(fmt.Sprint(prefix, i), alice, bob)
		call.Patience = time.Minute
		pending[i] = c.Submit(call)
	}
	ctx := patient(t)
	for _, p := range pending {
		if outcome, err := p.Applied(ctx); err != nil || string(outcome.Result) != fmt.Sprintf("%q", p.ID()) {
			t.Fatalf("%s: got %v, %v", p.ID(), outcome, err)
		}
	}
}

func refuseBefore(attempt uint32, code string) func(*request.Call) *wire.Fault {
	return func(call *request.Call) *wire.Fault {
		if call.Attempt < attempt {
			return &wire.Fault{Code: code, Ledger: "fx"}
		}
		return nil
	}
}

func TestManyCallsEachCommitOnce(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	payMany(t, s.client(), "d", 5000)
	if attempts, _ := s.count(); attempts != 5000 {
		t.Errorf("5000 calls made %d attempts", attempts)
	}
}

func TestSavedComesBeforeApplied(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.slowApply = true
	c := s.client()
	pending := c.Submit(pay("d", alice))
	if _, err := pending.Saved(patient(t)); err != nil {
		t.Fatal(err)
	}
	duplicate := c.Submit(pay("d", alice))
	if _, err := duplicate.Saved(patient(t)); err != nil {
		t.Fatal(err)
	}
	over, cancel := context.WithCancel(t.Context())
	cancel()
	outcome, err := pending.Applied(over)
	if wantError(t, err, client.ErrUnknown, client.CodePending); outcome == nil || !errors.Is(err, context.Canceled) {
		t.Errorf("a wait that was cut short gave %v, %v", outcome, err)
	}
	s.apply("alice", "d")
	for _, p := range []*client.Pending{pending, duplicate} {
		if _, err := p.Applied(patient(t)); err != nil {
			t.Error(err)
		}
	}
}

func TestARejectionIsNotRetried(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.decide = func(*request.Call) *wire.Fault {
		return &wire.Fault{Code: "embargoed", Ledger: "customs", Method: "customs/office.clear", Reason: "NL is embargoed"}
	}
	outcome, err := s.client().Do(patient(t), pay("d", alice))
	failure := wantError(t, err, client.ErrRejected, "embargoed")
	if err.Error() != "rejected: embargoed at customs/office.clear: NL is embargoed" || failure.Attempts != 1 || outcome == nil {
		t.Errorf("got %v after %d attempts, with outcome %v", err, failure.Attempts, outcome)
	}
}

func TestARefusalIsRetriedWithinPatience(t *testing.T) {
	t.Parallel()
	for _, code := range []string{"conflict", "unavailable", "overloaded"} {
		s := newScript(t)
		s.decide = refuseBefore(3, code)
		call := pay("d", alice, bob)
		call.Patience = time.Minute
		if outcome, err := s.client().Do(patient(t), call); err != nil || outcome.Attempt != 3 {
			t.Errorf("%s: got %v, %v", code, outcome, err)
		}
	}
}

func TestSubmittingAgainRetriesARefusalAndRepeatsACommit(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.decide = refuseBefore(3, "conflict")
	call := pay("d", alice)
	call.Patience = client.OneAttempt
	for attempt := 1; attempt <= 2; attempt++ {
		_, err := s.client().Do(patient(t), call)
		if failure := wantError(t, err, client.ErrRefused, "conflict"); failure.Attempts != attempt {
			t.Fatalf("submission %d ended at attempt %d", attempt, failure.Attempts)
		}
	}
	for range 2 {
		if outcome, err := s.client().Do(patient(t), call); err != nil || outcome.Attempt != 3 {
			t.Fatalf("got %v, %v", outcome, err)
		}
	}
}

func TestRetriesWaitForAMissingLedger(t *testing.T) {
	t.Parallel()
	const calls, probes = 200, 5
	s := newScript(t)
	retries := 0
	s.decide = func(call *request.Call) *wire.Fault {
		if call.Attempt > 1 {
			retries++
		}
		if call.Attempt == 1 || retries < probes {
			return &wire.Fault{Code: "unavailable", Ledger: "fx"}
		}
		return nil
	}
	payMany(t, s.client(), "d", calls)
	if attempts, _ := s.count(); attempts != 2*calls+probes-1 {
		t.Errorf("got %d attempts", attempts)
	}
}

func TestBadCallsAreNotTakenAndGetNoVerdict(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	c := s.client()
	for _, test := range []struct {
		code, cause string
		spoil       func(*client.Call)
	}{
		{"not_found", "ledger/contract.method", func(c *client.Call) { c.Method = "pay" }},
		{"not_found", `no ledger "fx"`, func(c *client.Call) { c.Method = "fx/desk.remit" }},
		{"invalid", `id "a b"`, func(c *client.Call) { c.ID = "a b" }},
		{"invalid", "0 signers", func(c *client.Call) { c.Signers = nil }},
		{"invalid", "named twice", func(c *client.Call) { c.Signers = []client.Signer{alice, alice} }},
		{"invalid", "has no key", func(c *client.Call) { c.Signers[0].Key = nil }},
		{"invalid", "the limit is 65536", func(c *client.Call) { c.Args = make([]byte, 1<<20) }},
		{"invalid", "the deadline is 1h", func(c *client.Call) { c.Deadline = time.Hour }},
		{"invalid", "hours ahead", func(c *client.Call) { c.Expires = time.Now().AddDate(1, 0, 0) }},
		{"unauthorized", "mallory is not a member", func(c *client.Call) { c.Signers[0] = member("mallory") }},
		{"unauthorized", "not the key of alice", func(c *client.Call) { c.Signers[0].Key = bob.Key }},
	} {
		call := pay("d", alice)
		test.spoil(&call)
		_, err := c.Do(patient(t), call)
		kind := client.ErrInvalid
		if test.code == "unauthorized" { // The signer may yet be admitted, and a liar may have kept the call.
			kind = client.ErrUnknown
		}
		if wantError(t, err, kind, test.code); !strings.Contains(err.Error(), test.cause) {
			t.Errorf("got %v, want %q", err, test.cause)
		}
	}
	if attempts, _ := s.count(); attempts != 0 {
		t.Errorf("%d bad calls reached the ledger", attempts)
	}
}

func TestADraftIsSignedApartAndSubmittedByAnyone(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.decide = refuseBefore(2, "conflict")
	c := s.client()
	draft := must(client.Prepare(s.genesis.ID, pay("d", client.Signer{Name: "alice"}, client.Signer{Name: "bob"})))
	for _, signer := range []client.Signer{bob, alice} {
		_, err := c.Do(patient(t), client.Call{Draft: draft})
		wantError(t, err, client.ErrRefused, client.CodeUnsigned)
		if err := draft.Sign(signer); err != nil {
			t.Fatal(err)
		}
		draft = must(client.ParseDraft(s.genesis.ID, must(draft.Marshal())))
	}
	if err := draft.Sign(auditor); err == nil || len(draft.Missing()) != 0 {
		t.Errorf("an outsider signed, or %v have not", draft.Missing())
	}
	altered := strings.Replace(string(must(draft.Marshal())), "bank.pay", "bank.rob", 1)
	if _, err := client.ParseDraft(s.genesis.ID, []byte(altered)); err == nil || !strings.Contains(err.Error(), "changed") {
		t.Errorf("an altered draft gave %v", err)
	}

	_, err := c.Do(patient(t), client.Call{Draft: draft})
	wantError(t, err, client.ErrRefused, "conflict")
	retry := client.Call{Draft: draft, Signers: []client.Signer{alice}}
	if outcome, err := c.Do(patient(t), retry); err != nil || outcome.Attempt != 2 {
		t.Errorf("the submitter's retry gave %v, %v", outcome, err)
	}
}

func TestReadsAreBatchedAndAnsweredOneByOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScriptOn(t, listenInMemory)
		c := s.client()
		keys := []string{"cash/bank/absent"}
		for i := range 2000 {
			keys = append(keys, fmt.Sprint("cash/bank/", i))
		}
		values := must(c.Read(patient(t), alice, keys...))
		for i, key := range keys[1:] {
			if got := string(values[i+1]); got != fmt.Sprintf("%q", strings.TrimPrefix(key, "cash/")) {
				t.Fatalf("%s is %s", key, got)
			}
		}
		if _, queries := s.count(); queries > len(keys)/2 {
			t.Errorf("%d keys took %d queries", len(keys), queries)
		}
		if values[0] != nil {
			t.Errorf("an absent key is %s", values[0])
		}
		_, err := c.Read(patient(t), alice, "cash/bank/secret")
		wantError(t, err, client.ErrRejected, "unauthorized")
		_, err = c.Read(patient(t), client.Signer{Name: "alice", Key: bob.Key}, "cash/bank/1")
		wantError(t, err, client.ErrRejected, "unauthorized")
		_, err = c.Read(patient(t), alice, "cash/bank/skipped")
		wantError(t, err, client.ErrRejected, "failed")
		_, err = c.Read(patient(t), alice, "cash")
		wantError(t, err, client.ErrRejected, "invalid")
	})
}

func TestStatus(t *testing.T) {
	t.Parallel()
	c := newScript(t).client()
	wantError(t, must(c.Status(patient(t), alice, "cash", "alice", "d")).Err(), client.ErrUnknown, client.CodeNoRecord)
	must(c.Do(patient(t), pay("d", alice)))
	if outcome := must(c.Status(patient(t), alice, "cash", "alice", "d")); outcome.Err() != nil || outcome.Id != "d" {
		t.Errorf("got %v", outcome)
	}
}

func TestTheReceiptOfAStatusShowsNothingElse(t *testing.T) {
	t.Parallel()
	c := newScript(t).client()
	for range 20 {
		read := make(chan error)
		c.GoRead(alice, "cash/bank/balance", func(_ json.RawMessage, err error) { go func() { read <- err }() })
		answer := must(c.Status(patient(t), alice, "cash", "alice", "d")).Statement.GetAnswer()
		if err := <-read; err != nil || len(answer.Values) > 0 {
			t.Fatalf("got %v, %v", answer, err)
		}
	}
}

func TestACallThatIsNotKnownGivesItsID(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	ctx, cancel := context.WithCancel(patient(t))
	defer cancel()
	sent := make(chan *request.Call, 1)
	for _, d := range s.doors {
		d.take = func(requests []pool.Request) bool {
			select {
			case sent <- must(request.ParseCall(s.genesis.ID, requests[0].Raw)):
			default:
			}
			cancel()
			return true
		}
	}
	c := s.client()
	_, err := c.Do(ctx, pay("", alice))
	failure, call := wantError(t, err, client.ErrUnknown, client.CodePending), <-sent
	if failure.ID != call.Id || failure.Expires.UnixMilli() != call.ExpiresMs {
		t.Errorf("call %v is reported as %q, expiring %v", call.Call, failure.ID, failure.Expires)
	}
	_, err = c.Do(ctx, pay("late", alice))
	wantError(t, err, client.ErrRefused, "unavailable")
}

func TestOneCallerThatGivesUpLeavesAnothersRetries(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	c, call := s.client(), pay("d", alice)
	call.Patience = time.Minute
	ctx, cancel := context.WithCancel(patient(t))
	defer cancel()
	second, gaveUp := make(chan *client.Pending, 1), make(chan struct{})
	s.decide = func(attempt *request.Call) *wire.Fault {
		if attempt.Attempt == 1 {
			second <- c.Submit(call)
			cancel()
			<-gaveUp
		}
		return refuseBefore(3, "conflict")(attempt)
	}
	_, err := c.Do(ctx, call)
	close(gaveUp)
	wantError(t, err, client.ErrUnknown, client.CodePending)
	if _, err := (<-second).Applied(patient(t)); err != nil {
		t.Error(err)
	}
}

func TestReceiptsOutliveEveryValidator(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	c := s.client()
	var files [][]byte
	for seat := range s.doors {
		s.rotate(seat)
		payMany(t, c, fmt.Sprint("e", seat, "-"), 20)
		files = append(files, must(receipt.Marshal(must(c.Do(patient(t), pay(fmt.Sprint(seat), alice))).Statement.Receipt())))
	}
	for epoch, file := range files {
		statement, err := must(receipt.FromGenesis(s.genesis.Bytes)).Verify(must(receipt.Unmarshal(file)))
		if err != nil || statement.GetOutcome().Id != fmt.Sprint(epoch) {
			t.Errorf("receipt %d: %v", epoch, err)
		}
	}

	late := client.New(client.Config{
		Trust: must(receipt.FromGenesis(s.genesis.Bytes)),
		Seeds: map[string][]string{"cash": {s.committee.Set.Validators[3].ApiAddress}},
	})
	defer late.Close()
	payMany(t, late, "late", 1)
}

func TestCloseFailsWhatIsWaiting(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.slowApply = true
	c := s.client()
	pending := c.Submit(pay("d", alice))
	must(pending.Saved(patient(t)))
	c.Close()
	_, err := pending.Applied(patient(t))
	wantError(t, err, client.ErrUnknown, client.CodePending)
	_, err = c.Do(patient(t), pay("e", alice))
	wantError(t, err, client.ErrRefused, "unavailable")
}

func FuzzParseDraft(f *testing.F) {
	consortium := make([]byte, 32)
	draft := must(client.Prepare(consortium, pay("d", alice, bob)))
	f.Add(must(draft.Marshal()))
	f.Fuzz(func(t *testing.T, file []byte) {
		draft, err := client.ParseDraft(consortium, file)
		if err != nil {
			return
		}
		if again, err := client.ParseDraft(consortium, must(draft.Marshal())); err != nil || again.Digest() != draft.Digest() {
			t.Errorf("a draft does not survive a round trip: %v", err)
		}
	})
}
