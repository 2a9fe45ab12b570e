package validator

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"harbourline.example/calltree/internal/validator/admin"
	"harbourline.example/calltree/internal/validator/blockpath"
	"harbourline.example/calltree/internal/validator/driver"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

// The phases of a block's work.
const (
	phaseDecode     = "decode" // only what was left when the block was delivered
	phaseExecute    = "execute"
	phaseCertify    = "certify" // from executed to certified
	phasePublish    = "publish"
	phaseCheckpoint = "checkpoint"
)

// countedCodes bounds the labels of the outcome counter, since contracts make up codes of their own.
const countedCodes = 64

type metrics struct {
	registry *prometheus.Registry
	phases   *prometheus.HistogramVec
	decided  prometheus.Histogram
	payloads prometheus.Counter
	declined prometheus.Counter
	installs prometheus.Counter
	outcomes *prometheus.CounterVec
	trials   prometheus.Counter
	accepted prometheus.Counter

	backupFailures prometheus.Counter
	// counters saves looking up an outcome's labels. Only the publishing goroutine uses it.
	counters map[outcomeKind]prometheus.Counter
}

type outcomeKind struct {
	status wire.Status
	code   string
}

func newMetrics(n *node) *metrics {
	m := &metrics{registry: admin.Metrics(), counters: map[outcomeKind]prometheus.Counter{}}
	labelled := prometheus.WrapRegistererWith(prometheus.Labels{"ledger": n.ledgerName, "validator": n.Name}, m.registry)
	registerer := prometheus.WrapRegistererWithPrefix("calltree_", labelled)
	registerer.MustRegister(gauges{n})
	create := promauto.With(registerer)
	counter := func(name, help string) prometheus.Counter {
		return create.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	m.phases = create.NewHistogramVec(prometheus.HistogramOpts{
		Name: "block_phase_seconds", Help: "Time that a block spent in each phase.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
	}, []string{"phase"})
	m.decided = create.NewHistogram(prometheus.HistogramOpts{
		Name: "decision_seconds", Help: "Time from a tree's start to its decision, by this ledger's clock.",
		Buckets: prometheus.ExponentialBuckets(0.025, 2, 11),
	})
	m.outcomes = create.NewCounterVec(prometheus.CounterOpts{
		Name: "outcomes_total", Help: "Attempts decided by this ledger.",
	}, []string{"status", "code"})
	m.payloads = counter("block_bytes_total", "Bytes ordered.")
	m.trials = counter("trials_total", "Inputs that other threads have tried ahead of their turns.")
	m.accepted = counter("accepted_trials_total", "Those of them that did not have to be executed again.")
	m.declined = counter("busy_total", "Requests that this validator was too busy to take.")
	m.installs = counter("state_installs_total", "States imported from the genesis or fetched from other validators.")
	m.backupFailures = counter("backup_failures_total", "Attempts to ship the backup that have failed.")
	return m
}

func (m *metrics) observe(phase string, since time.Time) { m.record(phase, time.Since(since)) }

func (m *metrics) record(phase string, took time.Duration) {
	m.phases.WithLabelValues(phase).Observe(took.Seconds())
}

func (m *metrics) count(block *driver.Executed) {
	m.payloads.Add(float64(len(block.Payload)))
	for _, leaf := range block.Leaves {
		if outcome := leaf.GetOutcome(); outcome != nil && !outcome.GetRepeated() {
			m.counter(outcomeKind{outcome.GetStatus(), outcome.GetFault().GetCode()}).Inc()
			m.decided.Observe(float64(outcome.GetDecidedMs()-outcome.GetStartedMs()) / 1000)
		}
	}
}

func (m *metrics) counter(kind outcomeKind) prometheus.Counter {
	if m.counters[kind] == nil && kind.status == wire.Status_STATUS_REJECTED && len(m.counters) >= countedCodes {
		kind.code = "other"
	}
	if m.counters[kind] == nil {
		status := strings.ToLower(strings.TrimPrefix(kind.status.String(), "STATUS_"))
		m.counters[kind] = m.outcomes.WithLabelValues(status, kind.code)
	}
	return m.counters[kind]
}

// gauges reads the validator's present condition at each scrape.
type gauges struct{ *node }

// Describe describes nothing, which lets Collect choose its labels.
func (gauges) Describe(chan<- *prometheus.Desc) {}

func (g gauges) Collect(out chan<- prometheus.Metric) {
	s := scrape(out)
	health := g.health()
	s.put("ready", "1 if the validator has a seat or is an observer, and is keeping up with new blocks.", flag(health.Ready))
	s.put("observer", "1 if it follows the ledger as an observer.", flag(health.Observer))
	s.put("behind_seconds", "How long ago the ledger was last known to be no further than this validator.",
		float64(health.BehindMs)/1000)
	s.put("build_info", "1, with the release of the binary.", 1, "version", health.Version)
	s.put("leading", "1 if the validator proposes its ledger's blocks.", flag(health.Ready && health.Leader == health.Seat))
	s.put("leader_seat", "The seat that leads, with why it does.", float64(health.Leader), "cause", health.lead.Cause.String())
	s.put("leader_reach_seconds", "The mean round trip between the leader and its nearest quorum.", health.lead.Reach.Seconds())
	s.put("aside_seconds", "How much longer the operator keeps this validator from leading.", float64(health.AsideSeconds))
	s.put("height", "The last block executed.", float64(health.Height))
	s.put("epoch", "How many rotations the ledger has had.", float64(health.Epoch))
	for _, seated := range g.mesh.Validators(g.ledgerName).GetValidators() {
		if seated.Name != g.Name {
			down := slices.Contains(health.Unlinked, seated.Name)
			s.put("link_down", "1 if another seat of the ledger has not answered this one for 10 s.", flag(down), "to", seated.Name)
		}
	}
	for _, link := range health.Links {
		to := []string{"to", link.To, "to_ledger", link.Ledger}
		s.put("link_round_trip_seconds", "The round trip to another validator, by the way that messages take.",
			float64(link.RoundTripUs)/1e6, to...)
		s.put("link_loss_ratio", "The share of packets to it that were lately sent again.", float64(link.LossPermille)/1000, to...)
		s.put("link_relayed", "1 if messages to it go by way of a third validator.", flag(link.Via != ""), to...)
	}
	if set := g.mesh.Validators(g.ledgerName); set != nil {
		s.put("spare_seats", "How many more seats may fail before the ledger stops, going by those that answer this validator.",
			float64(set.Seats()-set.Quorum()-len(health.Unlinked)))
	}
	s.vitals(&g.vitals)
	certificates, signatures := g.verifier.Work()
	s.put("checks_total", "Signature checks made.", float64(certificates.Checks), "of", "certificates")
	s.put("checks_total", "Signature checks made.", float64(signatures.Checks), "of", "signatures")
	s.put("check_seconds_total", "Time spent checking signatures.", certificates.Time.Seconds(), "of", "certificates")
	s.put("check_seconds_total", "Time spent checking signatures.", signatures.Time.Seconds(), "of", "signatures")

	_ = g.peek(func(r *replica) { // Without a replica there is nothing more to report.
		var load blockpath.Load
		var gap time.Duration
		r.driver.Look(func(m *blockpath.Machine) { load, gap = m.Load(), m.Gap() })
		s.put("contention_seconds", "How long a thread that is ready to run usually waits for a core.", r.contention.wait().Seconds())
		s.put("block_gap_seconds", "The least time that this validator would leave between two blocks.", gap.Seconds())
		s.put("waiting_requests", "Requests that are not in a block yet.", float64(load.Waiting))
		s.put("call_limit", "Undecided calls past which submitters are held to equal shares.", float64(load.Limit))
		s.put("strain_seconds", "How long a block takes to execute.", load.Strain.Seconds())
		s.put("uncertified_blocks", "Blocks executed and not yet certified.", float64(r.driver.Uncertified()))
		s.put("disk_filling", "1 if the disk has little space left.", flag(r.space.filling.Load()))
		s.put("disk_refusing", "1 if new calls are refused for want of disk space.", flag(r.space.refusing.Load()))
		holding := r.backfill.Holding()
		s.put("history_from_height", "The validator has every outcome and event from this height on.", float64(holding.From))
		s.put("history_local_from_height", "Older history is not on its own disk.", float64(r.archive.LocalFrom()))
		s.put("history_storage_failing", "1 while old history cannot be moved to storage or read from there.",
			flag(r.archive.Warning() != ""))
		s.put("history_copying", "1 while it copies older history from the other validators.", flag(holding.Copying))
		r.shipping.report(s)
		s.ledger(r.ledger.Inspect())
		s.putTimers(r.driver.View().Timers)
	})
	for _, part := range parts {
		s.put("disk_bytes", "Space taken on disk.", float64(store.FolderBytes(g.Files, g.folder.path(part))), "part", part)
	}
	if disks, err := g.disks(); err == nil {
		fullest := slices.MinFunc(disks, func(a, b vfs.DiskUsage) int { return cmp.Compare(a.AvailBytes, b.AvailBytes) })
		s.put("disk_free_bytes", "Space left on the fullest of the validator's disks.", float64(fullest.AvailBytes))
	}
}

type scrape chan<- prometheus.Metric

func (s scrape) ledger(inspection *wire.Inspection) {
	s.put("time_seconds", "The ledger's time.", float64(inspection.GetTimeMs())/1000)
	s.put("undecided_trees", "Trees rooted here that have no decision.", float64(inspection.GetUndecided()))
	s.put("unacknowledged_trees", "Decided trees that some holder has yet to acknowledge.", float64(inspection.GetUnacknowledged()))
	for _, peer := range inspection.GetPeers() {
		name := peer.GetLedger()
		s.put("peer_suspected", "1 if this ledger suspects the peer.", flag(peer.GetSuspected()), "peer", name)
		s.put("peer_backlog_bytes", "Sent to the peer and not acknowledged.", float64(peer.GetBacklogBytes()), "peer", name)
		s.put("peer_round_trip_seconds", "How long acknowledgements take.", float64(peer.GetRoundTripMs())/1000, "peer", name)
		s.put("peer_epoch", "The peer's epoch, as far as this ledger knows.", float64(peer.GetEpoch()), "peer", name)
	}
	s.ports(inspection.GetPorts())
	for _, root := range inspection.GetRoots() {
		name, all := root.GetRoot(), root.GetAll()
		for kind, count := range map[string]uint32{
			"locks": all.GetLocks(), "inserts": all.GetInserts(), "reservations": all.GetReservations(),
		} {
			s.put("holds", "What this ledger holds for undecided trees.", float64(count), "root", name, "kind", kind)
		}
		s.put("oldest_hold_seconds", "The age of the oldest hold.", float64(root.GetOldestMs())/1000, "root", name)
	}
}

// put reports one value. Labels are names and values in turn.
func (s scrape) put(name, help string, value float64, labels ...string) {
	constant := prometheus.Labels{}
	for pair := range slices.Chunk(labels, 2) {
		constant[pair[0]] = pair[1]
	}
	kind := prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		kind = prometheus.CounterValue
	}
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, constant), kind, value)
}

func flag(set bool) float64 {
	if set {
		return 1
	}
	return 0
}
