package fleet

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// Followers excuse some things that may happen to an honest leader. Here the first two leaders lie, and try to live on an excuse.

const excuseSeeds = 2

// newPlot returns a busy ledger beside a faulty one, fx. Its first two seats propose what a plot makes of their blocks.
func newPlot(t *testing.T, seed uint64, plot func(*wire.Payload)) *survivors {
	s := newSurvivors(t, seed, testbed.LedgerConfig{Name: "fx"})
	s.makeQuick()
	for _, m := range s.seated()[:seven.Faulty] {
		m.liar = &liar{machine: m, audience: all, plot: plot}
	}
	s.every(10*time.Millisecond, func() { s.submit() })
	s.run(time.Second)
	return s
}

func (s *survivors) every(period time.Duration, do func()) {
	s.After(period, func() {
		do()
		s.every(period, do)
	})
}

func (s *survivors) followsALiar() bool {
	return slices.ContainsFunc(s.seated(), func(m *machine) bool { return m.honest() && m.replica.leader < seven.Faulty })
}

func TestLiarsCannotPadBlocksBehindABatchThatWaitsForItsStamp(t *testing.T) {
	for _, padding := range []string{"an old batch", "the batch that waits"} {
		for seed := range uint64(excuseSeeds) {
			t.Run(fmt.Sprint(padding, "/", seed), func(t *testing.T) {
				var added []*wire.Delivery
				s := newPlot(t, seed, func(p *wire.Payload) { p.Deliveries = append(p.Deliveries, added...) })
				stamped := func(stamp int64) []*wire.Delivery {
					batch := &ledgerpb.Batch{Version: limits.Version, Stamp: stamp, Results: []*ledgerpb.Result{{Value: make([]byte, 300_000)}}}
					return []*wire.Delivery{s.ledger.Forged("fx", [][]byte{testbed.Encode(batch)})}
				}
				old := stamped(0)
				added = old
				s.await("a batch is consumed", time.Second, func() bool { return s.tip().View.Peers["fx"].Received == 1 })
				added = stamped(s.wall().AddDate(1, 0, 0).UnixMilli())
				s.await("a batch waits", time.Second, func() bool { return s.tip().View.Peers["fx"].WaitsUntilMs != 0 })
				if padding == "an old batch" {
					added = old
				}
				s.await("both liars are replaced", 2*time.Second, func() bool { return !s.followsALiar() })
			})
		}
	}
}

func TestLiarsCannotLeaveACallOutBehindLateCertificates(t *testing.T) {
	const ms = time.Millisecond
	for _, stall := range []time.Duration{400 * ms, 500 * ms} {
		for seed := range uint64(excuseSeeds) {
			t.Run(fmt.Sprint(stall, "/", seed), func(t *testing.T) {
				var victim []byte
				s := newPlot(t, seed, func(p *wire.Payload) {
					p.Calls = slices.DeleteFunc(p.Calls, func(raw []byte) bool { return bytes.Equal(raw, victim) })
				})
				lose := func() {
					s.sharesLost = s.followsALiar()
					s.After(stall, func() { s.sharesLost = false })
				}
				lose()
				s.every(stall+250*ms, lose)
				victim = s.submit()
				// Each liar's term may have 64 blocks of 70 ms, and the first seat is twice given the lead back before the second goes.
				s.await("the call is ordered", 30*time.Second, func() bool { return s.ordered[string(victim)] })
			})
		}
	}
}
