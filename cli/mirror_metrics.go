package cli

import (
	"github.com/prometheus/client_golang/prometheus"

	"harbourline.example/calltree/internal/ops/mirror"
	"harbourline.example/calltree/internal/ops/service"
)

const keepingLevel = "keeping the tables up to date"

type mirrorMonitor struct {
	service      *service.Service
	commits      prometheus.Counter
	height, time *prometheus.GaugeVec
}

func newMirrorMonitor(s *service.Service) mirrorMonitor {
	byLedger := func(name, help string) *prometheus.GaugeVec {
		return s.Metrics().NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help}, []string{"ledger"})
	}
	return mirrorMonitor{
		service: s,
		commits: s.Metrics().NewCounter(prometheus.CounterOpts{Name: "calltree_mirror_commits_total", Help: "Its transactions."}),
		height:  byLedger("calltree_mirror_height", "The last block that the mirror has saved."),
		time:    byLedger("calltree_mirror_block_timestamp_seconds", "The ledger's time in that block."),
	}
}

func (m mirrorMonitor) Failed(err error) { m.service.Tried(keepingLevel, err) }

func (m mirrorMonitor) Committed(progress mirror.Progress) {
	m.commits.Inc()
	for name, ledger := range progress.Ledgers {
		m.height.WithLabelValues(name).Set(float64(ledger.Height))
		m.time.WithLabelValues(name).Set(float64(ledger.Time.UnixMilli()) / 1000)
	}
	if progress.Level {
		m.service.Tried(keepingLevel, nil)
	}
}
