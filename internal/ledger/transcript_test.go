package ledger_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// TestTranscripts plays each transcript in two worlds. In the second, every ledger restarts from its saved state
// after every block, which must make no difference.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata/transcripts", func(t *testing.T, path string) {
		var worlds [2]*world
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			for i := range worlds {
				if d.Cmd == "begin" {
					worlds[i] = newWorld(t, d.Input, scanLimits(t, d))
					if worlds[i].restarts = i == 1; d.HasArg("met") {
						worlds[i].meet()
					}
				} else {
					worlds[i].log = nil
					worlds[i].play(t, d)
				}
			}
			for i, l := range worlds[0].ledgers {
				if !bytes.Equal(l.Save(), worlds[1].ledgers[i].Save()) {
					d.Fatalf(t, "restarts have changed ledger %s", l.Name)
				}
			}
			return strings.Join(worlds[0].log, "\n")
		})
	})
}

func scanLimits(t *testing.T, d *datadriven.TestData) *wire.Limits {
	var trees, locks, holds, window, retention int
	for name, limit := range map[string]*int{
		"trees": &trees, "locks": &locks, "holds": &holds, "window": &window, "retention": &retention,
	} {
		d.MaybeScanArgs(t, name, limit)
	}
	return &wire.Limits{
		Trees: uint32(trees), LocksPerRoot: uint32(locks), HoldsPerRoot: uint32(holds),
		StreamWindowBytes: uint32(window), IdRetentionMs: int64(retention),
	}
}

func (w *world) play(t *testing.T, d *datadriven.TestData) {
	word := func(i int) string { return d.CmdArgs[i].Key }
	var ms int64
	d.MaybeScanArgs(t, "ms", &ms)
	member := "alice"
	d.MaybeScanArgs(t, "by", &member)
	switch d.Cmd {
	case "submit", "run": // ID LEDGER; run also settles, and shows only what clients see
		w.playCall(t, d, w.call(word(0), word(1), d.Input), member)
	case "deliver": // FROM TO
		w.deliver(w.ledger(word(0)), w.ledger(word(1)))
	case "settle":
		w.settle()
	case "pass":
		w.pass(ms)
	case "stall": // LEDGER, which makes no block while time passes
		w.stalled = w.ledger(word(0))
		w.pass(ms)
		w.stalled = nil
	case "skew": // LEDGER
		w.skew[word(0)] = ms
	case "cut": // FROM TO
		w.cut[word(0)+">"+word(1)] = true
		w.cut[word(1)+">"+word(0)] = !d.HasArg("oneway")
	case "isolate": // LEDGER
		for _, l := range w.ledgers {
			w.cut[word(0)+">"+l.Name], w.cut[l.Name+">"+word(0)] = true, true
		}
	case "heal":
		clear(w.cut)
		w.settle()
	case "read", "status": // LEDGER KEY, or LEDGER ID
		query := &wire.Query{Ledger: word(0), Signer: member, Nonce: make([]byte, 16), ExpiresMs: w.nowMs + 1000}
		if d.Cmd == "read" {
			query.Keys = []string{"s/" + word(1)}
		} else {
			query.Calls = []*wire.CallRef{{Submitter: "alice", Id: word(1)}}
		}
		w.block(w.ledger(word(0)), &wire.Payload{Queries: [][]byte{testbed.SignQuery(query)}})
	case "rotate": // LEDGER
		w.rotate(w.ledger(word(0)), 0)
	case "register": // LEDGER PEER
		peer := &wire.Proposal_Peer{Peer: w.ledger(word(1)).View().Validators}
		w.decree(w.ledger(word(0)), &wire.Proposal{Change: peer})
	case "trust": // LEDGER
		w.trustFounders(word(0))
	case "upgrade": // LEDGER
		activation := &wire.Activation{Contract: &wire.ContractVersion{Name: "s", Version: 2}}
		w.decree(w.ledger(word(0)), &wire.Proposal{Change: &wire.Proposal_Activation{Activation: activation}})
	case "holds":
		w.log = w.holds()
	case "state":
		for _, l := range w.ledgers {
			state := l.State()
			for _, key := range slices.Sorted(maps.Keys(state)) {
				w.note("%s: %s = %s", l.Name, key, state[key])
			}
		}
		w.log = append(w.log, w.holds()...)
	default:
		d.Fatalf(t, "no command %s", d.Cmd)
	}
}

func (w *world) playCall(t *testing.T, d *datadriven.TestData, call *wire.Call, member string) {
	attempt, deadline := 1, 0
	d.MaybeScanArgs(t, "attempt", &attempt)
	d.MaybeScanArgs(t, "deadline", &deadline)
	call.Signers, call.DeadlineMs, call.DryRun = strings.Split(member, "+"), uint32(deadline), d.HasArg("dry")
	w.block(w.ledger(call.Method), &wire.Payload{Calls: [][]byte{testbed.SignCall(call, uint32(attempt))}})
	if d.Cmd == "run" {
		w.settle()
		w.log = slices.DeleteFunc(w.log, func(line string) bool { return line[1] == '>' })
	}
}

func (w *world) decree(l *testbed.Ledger, proposal *wire.Proposal) {
	w.block(l, &wire.Payload{Decrees: [][]byte{l.Decree(proposal)}})
}

func (w *world) rotate(l *testbed.Ledger, seat uint32) {
	newcomer := testbed.Validator(fmt.Sprintf("%s-new-%d", l.Name, l.View().Height))
	w.decree(l, &wire.Proposal{Change: &wire.Proposal_Rotation{Rotation: &wire.Rotation{Seat: seat, Newcomer: newcomer}}})
	w.block(l, &wire.Payload{Readings: []*wire.Reading{l.Reading(newcomer, w.nowMs)}})
	w.block(l, &wire.Payload{})
	w.note("%s: epoch %d", l.Name, l.View().Validators.Epoch)
}
