package bench

import (
	"bytes"
	"context"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"harbourline.example/calltree/internal/scenario/canvass"
	"harbourline.example/calltree/internal/testing/devnet"
)

// Work is the blocks that validators executed and the signatures that they checked, all added up.
type Work struct {
	Blocks float64 `json:"blocks"`
	// Certificates counts the checks of certificates and of their shares. Signatures are clients' and clock readings'.
	Certificates       float64 `json:"certificates"`
	CertificateSeconds float64 `json:"certificate_seconds"`
	Signatures         float64 `json:"signatures"`
	SignatureSeconds   float64 `json:"signature_seconds"`

	phases map[string]total
}

// work reads the metrics of the validators that answer, by process.
func (n *Network) work(ctx context.Context) map[int]Work {
	ctx, cancel := context.WithTimeout(ctx, inspectTime)
	defer cancel()
	validators, byProcess := n.validators(), map[int]Work{}
	scraped, _ := canvass.Each(validators, func(_ int, v devnet.Validator) (*Work, error) { return scrape(ctx, v.AdminAddress) })
	for i, work := range scraped {
		if work != nil {
			byProcess[validators[i].PID] = *work
		}
	}
	return byProcess
}

func scrape(ctx context.Context, address string) (*Work, error) {
	var text bytes.Buffer
	if err := canvass.Download(ctx, "http://"+address+"/metrics", &text); err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(&text)
	if err != nil {
		return nil, err
	}
	w := Work{phases: map[string]total{}}
	for _, phase := range families["calltree_block_phase_seconds"].GetMetric() {
		for _, label := range phase.Label {
			if histogram := phase.GetHistogram(); label.GetName() == "phase" {
				w.phases[label.GetValue()] = total{histogram.GetSampleSum(), float64(histogram.GetSampleCount())}
			}
		}
	}
	for _, height := range families["calltree_height"].GetMetric() {
		w.Blocks = height.GetGauge().GetValue()
	}
	counter := func(name, of string) float64 {
		for _, metric := range families[name].GetMetric() {
			for _, label := range metric.Label {
				if label.GetName() == "of" && label.GetValue() == of {
					return metric.GetCounter().GetValue()
				}
			}
		}
		return 0
	}
	const checks, seconds = "calltree_checks_total", "calltree_check_seconds_total"
	w.Certificates, w.CertificateSeconds = counter(checks, "certificates"), counter(seconds, "certificates")
	w.Signatures, w.SignatureSeconds = counter(checks, "signatures"), counter(seconds, "signatures")
	return &w, nil
}

// workBetween is nil unless the same processes ran throughout, since a restart forgets its counts.
func workBetween(before, after map[int]Work) *Work {
	if len(before) == 0 || len(before) != len(after) {
		return nil
	}
	var sum Work
	for process, then := range before {
		now, ran := after[process]
		if !ran {
			return nil
		}
		sum.Blocks += now.Blocks - then.Blocks
		sum.Certificates += now.Certificates - then.Certificates
		sum.CertificateSeconds += now.CertificateSeconds - then.CertificateSeconds
		sum.Signatures += now.Signatures - then.Signatures
		sum.SignatureSeconds += now.SignatureSeconds - then.SignatureSeconds
	}
	return &sum
}
