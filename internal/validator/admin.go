package validator

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator/admin"
	"harbourline.example/calltree/wire"
)

// Health is what the admin listener says at /health.
type Health struct {
	Ledger  string `json:"ledger"`
	Name    string `json:"name"`
	Version string `json:"version"`
	// Ready means that the validator has a seat and is keeping up with new blocks, so that the ledger can count on it.
	Ready bool `json:"ready"`
	// Observer means that it follows the ledger without a seat. It is then ready while it keeps up.
	Observer bool `json:"observer,omitempty"`
	// BehindMs is how long ago the ledger was last known to be no further than this validator.
	BehindMs int64 `json:"behind_ms"`
	// Stalled says why it is not ready. The API passes that on only if it has a seat and had caught up.
	Stalled string `json:"stalled,omitempty"`
	// Signing means that a header that it signed has been certified since it started.
	Signing bool   `json:"signing"`
	Height  uint64 `json:"height"`
	Epoch   uint64 `json:"epoch"`
	// Seat and Leader are -1 if there is none.
	Seat   int `json:"seat"`
	Leader int `json:"leader"`
	// LeaderCause says why that seat leads. AsideSeconds is how much longer the operator keeps this validator from leading.
	LeaderCause  string `json:"leader_cause,omitempty"`
	AsideSeconds uint32 `json:"aside_seconds,omitempty"`
	// TimeMs is the ledger's time at that height.
	TimeMs   int64    `json:"time_ms"`
	Warnings []string `json:"warnings,omitempty"`
	// Unreachable names the other ledgers of which no validator has answered for some seconds.
	Unreachable []string `json:"unreachable,omitempty"`
	// Unlinked names the other seats of its own ledger that have not answered it for some seconds.
	Unlinked []string `json:"unlinked,omitempty"`

	// Links are those to the other seats, and any to other ledgers that are relayed or lose packets.
	Links []*wire.LinkStatus `json:"links,omitempty"`
	// Vitals is what it has lately measured of its own machine.
	Vitals *wire.Vitals `json:"vitals,omitempty"`

	lead order.Lead
}

func (n *node) health() Health {
	health := n.standing()
	health.Warnings, health.Unlinked = n.warnings(), n.mesh.SilentSeats(time.Now().Add(-unlinkedAfter))
	health.Links = n.links()
	health.Vitals = n.vitals.latest.Load()
	if silent := n.unreachable.Load(); silent != nil {
		health.Unreachable = *silent
	}
	return health
}

// standing is the part of the health that is cheap enough to find for each message of a client.
func (n *node) standing() Health {
	health := Health{Ledger: n.ledgerName, Name: n.Name, Version: n.Version, Seat: -1, Leader: -1}
	if r := n.current.Load(); r != nil {
		view := r.driver.View()
		health.Height, health.Epoch, health.Seat = view.Height, view.Validators.GetEpoch(), view.Validators.Seat(n.self[:])
		health.lead = r.driver.Lead()
		health.LeaderCause, health.AsideSeconds = health.lead.Cause.String(), uint32(math.Ceil(n.asideFor().Seconds()))
		health.Leader, health.TimeMs = r.driver.Leader(), view.TimeMs
		health.Signing, health.Observer, health.BehindMs = r.driver.Signing(), view.IsObserver(n.self[:]), r.driver.Lag().Milliseconds()
		if (health.Seat >= 0 || health.Observer) && r.driver.CaughtUp() {
			health.Stalled = r.driver.Stalled()
			if view.Validators.Scheme == wire.Scheme_SCHEME_BLS && n.lacksBLSKey(view) {
				health.Stalled = wrongBLSKey + ", so nothing that it signs counts"
			}
			if health.Seat >= 0 && n.muster.mark.Stale() { // If it stopped now, it would leave no farewell.
				health.Stalled = cmp.Or(health.Stalled, "its data folder was empty or out of date, and is not yet marked as the latest")
			}
			if r.shownCut.Load() || n.backups.ended.Load() {
				health.Stalled = endedByShownCut
			}
			if words := n.backups.lastWords.Load(); words != nil {
				health.Stalled = words.String()
			}
			health.Ready = health.Stalled == ""
		}
	}
	return health
}

// whyNotStarted is the reason of a validator that answers no clients yet.
func (n *node) whyNotStarted() string {
	switch why, r := n.whyHeldBack(), n.current.Load(); {
	case why != "":
		return why
	case r == nil:
		return "it is opening its data, or fetching a snapshot"
	case r.driver.Seat() < 0 && !r.driver.View().IsObserver(n.self[:]):
		return "it has no seat, and is not an observer"
	}
	return "it has not caught up since it started: it is replaying or fetching blocks, or the ledger is certifying none"
}

// whyHeldBack returns such a reason if catching up will not end it, and otherwise "".
func (n *node) whyHeldBack() string {
	switch r, awaited := n.current.Load(), n.backups.awaited.Load(); {
	case n.backups.lastWords.Load() != nil:
		return n.backups.lastWords.Load().String()
	case r == nil:
	case n.backups.ended.Load() || r.shownCut.Load():
		return endedByShownCut
	case awaited != nil:
		return *awaited
	}
	return ""
}

func (n *node) serveAdmin(ctx context.Context) error {
	return n.Config.serveAdmin(ctx, func() Health {
		health := n.health()
		if !health.Ready {
			health.Stalled = cmp.Or(health.Stalled, n.whyNotStarted())
		}
		return health
	}, n.metrics.registry)
}

func (c *Config) serveAdmin(ctx context.Context, check func() Health, metrics prometheus.Gatherer) error {
	listener, err := listen(ctx, "health and metrics", c.AdminListen)
	if err != nil {
		return err
	}
	return admin.Serve(ctx, listener, admin.Handler(func() (any, bool) {
		health := check()
		return health, health.Ready
	}, metrics))
}
