package watch

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// inFormat returns the health of a ledger whose validators know these formats.
func inFormat(ledger string, format uint32, newest ...uint32) Health {
	h, set := Health{Ledger: ledger}, new(wire.ValidatorSet)
	var replies []reply[*wire.HealthResponse]
	for _, known := range newest {
		v := &wire.Validator{Name: "v"}
		set.Validators = append(set.Validators, v)
		replies = append(replies, reply[*wire.HealthResponse]{
			from: &client.Validator{Validator: v}, value: &wire.HealthResponse{Ready: true, Format: format, NewestFormat: known},
		})
	}
	h.addFormat(set, replies)
	return h
}

func TestALedgerThatCanLoseCommitsIsToldToSwitch(t *testing.T) {
	const now = limits.Format
	withPort := func(h Health) Health { h.Ports = []Port{{Name: "fx"}}; return h }
	report := []Health{
		withPort(inFormat("sender", 7, now, now, now, now)), inFormat("ready", 7, now, now, now, now),
		inFormat("halfway", 7, now, now, 7, 7), inFormat("old", 7, 7, 7, 7, 7), withPort(inFormat("switched", now, now, now, now, now)),
	}
	Compare(report)
	for _, h := range report {
		require.Equal(t, h.Ledger != "switched", strings.Contains(strings.Join(h.Warnings, " "), exposure), h.Ledger)
		require.Equal(t, h.Ledger == "ready", len(h.Problems) > 0, h.Ledger)
	}
	require.Contains(t, report[1].Problems[0], "the commits of sender, which has a port: switch it with `propose format`")
}

func TestAnObserverOfAnEarlierReleaseIsNamed(t *testing.T) {
	const now = limits.Format
	for format, want := range map[uint32]string{now - 1: "waits for standby", now: "observer standby needs a newer binary"} {
		h, v := Health{Ledger: "cash"}, &wire.Validator{Name: "v"}
		h.judgeObserver(&wire.Validator{Name: "standby"}, &wire.HealthResponse{Ledger: "cash", Ready: true, NewestFormat: now - 1})
		h.addFormat(&wire.ValidatorSet{Validators: []*wire.Validator{v}}, []reply[*wire.HealthResponse]{{
			from: &client.Validator{Validator: v}, value: &wire.HealthResponse{Ready: true, Format: format, NewestFormat: now},
		}})
		require.Contains(t, strings.Join(h.Warnings, " "), want)
	}
}
