package validator

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/validator/blockpath"
)

const (
	warningsCheckEvery = time.Second
	warningsRepeat     = time.Minute
)

// warnings returns what this validator finds wrong, in sentences for an operator.
func (n *node) warnings() []string {
	warnings := append(n.mesh.Warnings(), n.folderWarnings()...)
	r := n.current.Load()
	if r == nil {
		return warnings
	}
	var ahead map[string]time.Duration
	r.driver.Look(func(m *blockpath.Machine) {
		now := time.Now()
		if split := m.Split(now); split != "" {
			warnings = append(warnings, split)
		}
		if unreached := m.Unreached(now); unreached != "" {
			warnings = append(warnings, unreached)
		}
		if lag := m.Lag(); lag > 0 {
			warnings = append(warnings, fmt.Sprintf(reason.Lagging+"%v after the others: its disk or its CPU is slow",
				lag.Round(time.Millisecond)))
		}
		for _, name := range m.CutOffFrom(now) {
			warnings = append(warnings, "this validator cannot reach the leader of "+name+": check routes and firewalls at both ends")
		}
		if cause := m.Limp(); cause != "" {
			warnings = append(warnings, reason.Declining+cause)
		}
		ahead = m.Ahead(now)
	})
	if err := r.driver.SignerError(); err != nil {
		warnings = append(warnings, fmt.Sprintf("this validator does not vote, because its key fails to sign: %.200s", err))
	}
	warnings = append(warnings, r.shipping.warnings()...)
	if cold := r.archive.Warning(); cold != "" {
		warnings = append(warnings, cold)
	}
	if missing := r.backfill.Warning(); missing != "" {
		warnings = append(warnings, missing)
	}
	if cramped := r.space.warning(); cramped != "" {
		warnings = append(warnings, cramped)
	}
	if r.driver.CaughtUp() {
		warnings = append(warnings, clockWarnings(r.driver.View(), n.Clock(), r.driver.KeepsUp(), ahead)...)
		warnings = append(warnings, settlementWarnings(r.driver.View())...)
		warnings = append(warnings, streamWarnings(r.driver.View())...)
		warnings = append(warnings, portWarnings(r.driver.View().Ports)...)
		warnings = append(warnings, timerWarnings(r.driver.View().Timers)...)
		if n.lacksBLSKey(r.driver.View()) {
			warnings = append(warnings, wrongBLSKey+": restore that key, or replace this validator")
		}
	}
	return warnings
}

const wrongBLSKey = "its BLS key is not that of its seat"

// lacksBLSKey can be true for a long time unnoticed, since a ledger under Ed25519 never uses that key.
func (n *node) lacksBLSKey(view *ledger.View) bool {
	listed := view.Rotation.GetNewcomer()
	if seat := view.Validators.Seat(n.self[:]); seat >= 0 {
		listed = view.Validators.Validators[seat]
	}
	return n.Keys.BLS != nil && bytes.Equal(listed.GetNodeKey(), n.self[:]) && !n.Keys.HasBLS(listed)
}

// clockWarnings blames no clock for a ledger's time that stands still because no blocks are arriving.
func clockWarnings(view *ledger.View, now time.Time, keepsUp bool, seenAhead map[string]time.Duration) (warnings []string) {
	ledgerTime := time.UnixMilli(view.TimeMs)
	switch ahead := ledgerTime.Sub(now).Round(time.Second); {
	case view.TimeMs == 0:
	case ahead > limits.ClockTolerance:
		warnings = append(warnings, fmt.Sprintf("the ledger's time is %v ahead of this validator's clock", ahead))
	case ahead < -limits.ClockTolerance && keepsUp:
		warnings = append(warnings, fmt.Sprintf(
			"the ledger's time is %v behind this validator's clock: a clock is wrong, or blocks are arriving late", ahead.Abs()))
	}
	for _, name := range slices.Sorted(maps.Keys(view.Peers)) {
		peer := view.Peers[name]
		ahead := max(time.UnixMilli(peer.WaitsUntilMs).Sub(ledgerTime), seenAhead[name]).Round(time.Second)
		if ahead > limits.ClockTolerance && !peer.Expelled {
			warnings = append(warnings, fmt.Sprintf("the clocks of %s are %v ahead of this ledger's", name, ahead))
		}
	}
	return warnings
}

// logWarnings logs the warnings when there are more or fewer than before, and now and then while they last.
func (n *node) logWarnings(ctx context.Context) error {
	ticker := time.NewTicker(warningsCheckEvery)
	defer ticker.Stop()
	var logged int
	var wasReady bool
	var loggedAt time.Time
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		health := n.health()
		warnings := health.Warnings
		wasReady = wasReady || health.Ready
		if wasReady && health.Stalled != "" {
			warnings = append(warnings, "this validator is not ready: "+health.Stalled)
		}
		for _, name := range health.Unreachable {
			warnings = append(warnings, "no validator of "+name+" answers")
		}
		for _, name := range health.Unlinked {
			warnings = append(warnings, name+" does not answer this validator: it is down, or the link to it is")
		}
		if len(warnings) != logged || time.Since(loggedAt) >= warningsRepeat {
			for _, warning := range warnings {
				n.Log.Warn(warning)
			}
			if len(warnings) == 0 && logged > 0 {
				n.Log.Info("the warnings have ended")
			}
			logged, loggedAt = len(warnings), time.Now()
		}
	}
}
