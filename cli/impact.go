package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/ops/impact"
	"harbourline.example/calltree/wire"
)

// checksAtOnce bounds the memory of a proposal with many contracts.
const checksAtOnce = 4

// impacts are the reports on the new versions in each proposal.
type impacts map[*govern.Motion][]*impact.Report

// checkImpacts says what some proposals would break. It never fails, since a report says what could not be checked. An operator's
// other validators, if there are any, ask their own ledgers.
func (s *session) checkImpacts(ctx context.Context, motions []*govern.Motion, validators ...string) impacts {
	network := &impact.Network{Client: s.Client, Foundings: s.network.Foundings(), Asker: s.askers(validators)}
	checker, all := impact.Checker{Consortium: network, BuiltIn: s.target.app.Contracts}, impacts{}
	var checking errgroup.Group
	checking.SetLimit(checksAtOnce)
	for _, motion := range motions {
		var activations []*wire.Activation
		for _, part := range motion.Parts() {
			if proposed := part.GetActivation(); proposed != nil {
				activations = append(activations, proposed)
			}
		}
		reports := make([]*impact.Report, len(activations))
		all[motion] = reports
		for i, proposed := range activations {
			checking.Go(func() error {
				reports[i] = checker.Check(ctx, motion.Ledger, proposed, activations)
				return nil
			})
		}
	}
	_ = checking.Wait() // No check fails.
	for motion, reports := range all {
		all[motion] = slices.DeleteFunc(reports, func(r *impact.Report) bool { return r == nil })
	}
	return all
}

var errOwnLedgerOnly = errors.New("a validator's key can ask only its own ledger; a member can check this, with `review --as`")

// askers returns who asks each ledger: its own validator if the operator has one, and otherwise a member.
func (s *session) askers(validators []string) func(ledger string) (client.Signer, bool, error) {
	operators := sync.OnceValues(func() (map[string]client.Signer, error) {
		byLedger := map[string]client.Signer{}
		if s.target.validator == "" {
			return byLedger, nil
		}
		for _, folder := range validators {
			if operator, ledger, err := (&target{app: s.target.app, validator: folder}).operator(); err == nil {
				byLedger[ledger] = operator
			}
		}
		operator, ledger, err := s.target.operator()
		byLedger[ledger] = operator
		return byLedger, err
	})
	member := sync.OnceValues(func() (client.Signer, error) {
		asMember := *s.target
		asMember.validator = ""
		signer, err := (&session{target: &asMember, network: s.network}).asker()
		if err != nil && s.target.validator != "" && len(s.target.as) == 0 {
			err = errOwnLedgerOnly
		}
		return signer, err
	})
	return func(ledger string) (client.Signer, bool, error) {
		byLedger, err := operators()
		if operator, found := byLedger[ledger]; found || err != nil {
			return operator, false, err
		}
		signer, err := member()
		return signer, true, err
	}
}

var verdictLabels = map[impact.Verdict]string{
	impact.Breaks: "BREAKS", impact.Opens: "OPENS", impact.Unchecked: "not checked", impact.Checked: "checked",
}

// showImpacts prints a proposal's reports, unless they are part of its JSON.
func (d *display) showImpacts(s *session, motion *govern.Motion) (err error) {
	if d.asJSON {
		return nil
	}
	for _, r := range d.impacts[motion] {
		fmt.Fprintln(s.out, plain(fmt.Sprintf("Version %d of %s/%s%s", r.To, motion.Ledger, r.Contract, summarize(r))))
		t := newTable(s.out)
		for _, f := range r.Findings {
			if len(f.WordOf) > 0 {
				f.Text = fmt.Sprintf("ONLY ON THE WORD OF %s: %s", strings.Join(f.WordOf, " and "), f.Text)
			}
			t.row("  "+verdictLabels[f.Verdict], f.Topic, f.Text)
		}
		t.row()
		err = errors.Join(err, t.Flush())
	}
	return err
}

func summarize(r *impact.Report) string {
	if r.Count(impact.Checked) == 0 {
		return " has NOT BEEN CHECKED:"
	}
	summary := fmt.Sprintf(", in place of version %d. In what was checked, breaks: %d, wider access: %d",
		r.From, r.Count(impact.Breaks), r.Count(impact.Opens))
	if slices.ContainsFunc(r.Findings, func(f impact.Finding) bool { return f.WordOf != nil && f.Verdict != impact.Checked }) {
		summary += ", and more on the word of too few validators"
	}
	return summary + "."
}
