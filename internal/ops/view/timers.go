package view

import (
	"encoding/json"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/wire"
)

// TimerPage is the JSON form of a page of timers.
type TimerPage struct {
	Height uint64  `json:"height"`
	TimeMs int64   `json:"time_ms"`
	LagMs  int64   `json:"lag_ms"`
	Timers []Timer `json:"timers"`
	Next   string  `json:"next,omitempty"`
}

// Timer is one of those.
type Timer struct {
	Key       string          `json:"key"`
	DueMs     int64           `json:"due_ms"`
	Method    string          `json:"method"`
	OnReject  string          `json:"on_reject,omitempty"`
	Args      json.RawMessage `json:"args"`
	Parties   []string        `json:"parties,omitempty"`
	Submitter string          `json:"submitter"`
	ID        string          `json:"id"`
	Attempts  int             `json:"attempts,omitempty"`
	Refusal   *TimerFault     `json:"refusal,omitempty"`
	Rejection *TimerFault     `json:"rejection,omitempty"`
}

// TimerFault is why a firing did not commit.
type TimerFault struct {
	Code   string `json:"code"`
	Cause  string `json:"cause,omitempty"`
	Ledger string `json:"ledger"`
	Reason string `json:"reason"`
}

func ofTimerFault(fault *wire.Fault) *TimerFault {
	if fault == nil {
		return nil
	}
	return &TimerFault{fault.Code, fault.Cause, fault.Ledger, fault.Reason}
}

// OfTimerPage describes a page.
func OfTimerPage(page *client.TimerPage) TimerPage {
	shown := TimerPage{page.At.Height, page.At.Time.UnixMilli(), page.Lag.Milliseconds(), []Timer{}, page.Next}
	for _, t := range page.Timers {
		shown.Timers = append(shown.Timers, Timer{
			t.Key, t.At.UnixMilli(), t.Method, t.OnReject, t.Args, t.Parties, t.Submitter, t.ID,
			t.Attempts, ofTimerFault(t.Refusal), ofTimerFault(t.Rejection),
		})
	}
	return shown
}

// Firing says which timer started a tree.
type Firing struct {
	Name    string   `json:"name"`
	DueMs   int64    `json:"due_ms"`
	Parties []string `json:"parties,omitempty"`
	// Only a firing of on_reject has these.
	Rejection  string `json:"rejection,omitempty"`
	RejectedBy string `json:"rejected_by,omitempty"`
}

func ofFiring(f *wire.Firing) *Firing {
	if f == nil {
		return nil
	}
	return &Firing{f.Name, f.DueMs, f.Parties, f.Rejection, f.RejectedBy}
}
