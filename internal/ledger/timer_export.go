package ledger

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A ledger that is founded on another's state takes over its timers. A first state has them under their keys. They wait in the
// store, apart from the queues, until the ledger's first block in a format that has timers.

// inheritedPrefix is followed by contract/name.
const inheritedPrefix = "#inherited/"

// exportedTimer says nothing of attempts, since operators compare exports of different blocks.
type exportedTimer struct {
	ID       string          `json:"id"`
	DueMs    int64           `json:"due_ms"`
	Method   string          `json:"method"`
	OnReject string          `json:"on_reject,omitempty"`
	Args     json.RawMessage `json:"args"`
	Parties  []string        `json:"parties,omitempty"`
	Sponsor  string          `json:"sponsor"`
	// These are set if its method has been rejected, and its fallback is still to run.
	Rejection  string `json:"rejection,omitempty"`
	RejectedBy string `json:"rejected_by,omitempty"`
	// InDoubt is set if it may have fired in a lost block. No first state may have that.
	InDoubt bool `json:"in_doubt,omitempty"`
}

// export yields every timer, in the order of their keys.
func (a agenda) export(yield func(key string, value []byte) bool) {
	a.l.store.Scan(inheritedPrefix, "", func(key string, value []byte) bool {
		return yield(request.TimerPrefix+key[len(inheritedPrefix):], value)
	})
	a.l.store.Scan(request.TimerPrefix, "", func(key string, _ []byte) bool {
		contract, name, _ := strings.Cut(key[len(request.TimerPrefix):], "/")
		t := a.find(contract, name)
		rejection := t.progress.GetRejection()
		value, _ := json.Marshal(exportedTimer{ // Args is JSON.
			t.Id, t.DueMs, t.Method, t.OnReject, t.Args, t.Parties, t.Sponsor, rejection.GetCode(), rejection.GetLedger(),
			a.isInDoubt(t),
		})
		return yield(key, value)
	})
}

func importedTimer(key string, value []byte) (t exportedTimer, err error) {
	contract, name, _ := strings.Cut(key[len(request.TimerPrefix):], "/")
	err = decodeExported(value, &t)
	if err == nil {
		err = t.check(contract, name)
	}
	if err != nil {
		err = fmt.Errorf("the timer %.200q is not as it was exported: %w", key, err)
	}
	return t, err
}

func (t *exportedTimer) check(contract, name string) error {
	errs := []error{request.CheckName("contract", contract), request.CheckName("method", t.Method)}
	if t.OnReject != "" || t.Rejection != "" {
		errs = append(errs, request.CheckName("method", t.OnReject))
	}
	for _, party := range t.Parties {
		errs = append(errs, request.CheckName("party", party))
	}
	if !validTimerName(name) || !timerIDs.MatchString(t.ID) || !request.ValidSubmitter(t.Sponsor) ||
		t.DueMs < 0 || t.DueMs > limits.LatestTimerMs || len(t.Parties) > limits.Parties || len(t.Args) > limits.ArgsBytes {
		errs = append(errs, errors.New("its name, id, sponsor, time, parties or arguments are past a limit"))
	}
	if t.InDoubt {
		errs = append(errs, errors.New(`it may have fired in a block that a cut has lost: remove the line, or else its "in_doubt"`))
	}
	return errors.Join(errs...)
}

// inherit queues a first state's timers. They are held, since the export may lack its ledger's last blocks.
func (a agenda) inherit() {
	if !a.l.predecessor.hasTimers || !a.l.has(rule.Timers) {
		return
	}
	for _, waiting := range keysWith(a.l.store, inheritedPrefix) {
		contract, name, _ := strings.Cut(waiting[len(inheritedPrefix):], "/")
		key := timerKey(contract, name)
		t, _ := importedTimer(key, a.l.store.Get(waiting)) // Import has checked it.
		set := &ledgerpb.SetTimer{
			Id: t.ID, DueMs: t.DueMs, Method: t.Method, OnReject: t.OnReject, Args: t.Args, Parties: t.Parties, Sponsor: t.Sponsor,
		}
		set.Weight = weightOf(set)
		a.l.store.Set(key, a.apply(key, hold.Record(encode(set))))
		a.l.store.Delete(waiting)
		if t.Rejection != "" {
			a.putOff(a.find(contract, name), 1, &ledgerpb.TimerProgress{Rejection: &wire.Fault{Code: t.Rejection, Ledger: t.RejectedBy}})
		}
	}
	a.holdCommitted()
	a.l.predecessor.hasTimers = false
}
