package impact

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/protocol/survey"
	"harbourline.example/calltree/wire"
)

// ownPages bounds a listing, each of whose pages takes a share of a block.
const ownPages = 3

// member gathers what a ledger certifies to one member about a contract.
type member struct {
	client   *client.Client
	signer   client.Signer
	charter  *wire.Inspection
	contract string
}

// evidence has the member's drafts and delegates, and its timers and records too if no validator has shown them all.
func (m member) evidence(ctx context.Context, alone bool) Evidence {
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	found, name := new(wire.SurveyResponse), m.signer.Name
	e := Evidence{
		Surveys: map[string]*wire.SurveyResponse{name: found}, Origin: "as certified to " + name, Gaps: map[Topic]string{},
		NoRecords: !alone,
	}
	var asking sync.WaitGroup
	var gaps sync.Mutex
	gather := func(topic Topic, others string, ask func(context.Context, *wire.SurveyResponse) error) {
		asking.Go(func() {
			var gap []string
			if others != "" {
				gap = append(gap, fmt.Sprintf("what this key of %s may not see; %s", name, others))
			}
			if err := ask(ctx, found); err != nil {
				gap = append(gap, fmt.Sprintf("its listing failed: %v", err))
			}
			gaps.Lock()
			defer gaps.Unlock()
			e.Gaps[topic] = strings.Join(gap, "; and ")
		})
	}
	operators, auditors := "an operator sees all, with --validator", "an auditor or an operator sees all"
	if key, _ := identity.PublicKey(m.signer.Key); m.standing().GetAuditor() && m.standing().HasKey(key) {
		auditors = ""
	}
	gather(Drafts, operators, m.drafts)
	if rule.Delegates.In(m.charter.Format) {
		gather(Delegates, operators, m.delegates)
	}
	if alone && rule.Timers.In(m.charter.Format) {
		gather(Timers, auditors, m.timers)
	}
	if alone {
		gather(Readers, auditors, m.records)
	}
	asking.Wait()
	return e
}

func (m member) standing() *wire.Member {
	if i := slices.IndexFunc(m.charter.Members, func(known *wire.Member) bool { return known.Name == m.signer.Name }); i >= 0 {
		return m.charter.Members[i]
	}
	return nil
}

func (m member) tally() *survey.Tally { return survey.Of(m.charter.Ledger, m.contract) }

func (m member) prefix() string { return m.charter.Ledger + "/" + m.contract + "/" }

func (m member) drafts(ctx context.Context, found *wire.SurveyResponse) error {
	drafts, err := m.client.Inbox(ctx, m.signer, m.charter.Ledger, false)
	if err != nil {
		return err
	}
	tally := m.tally()
	for _, draft := range drafts {
		if call := draft.Call(); tally.Owns(call.Method) {
			tally.Draft(call)
		}
	}
	found.Drafts = tally.Uses
	return nil
}

func (m member) delegates(ctx context.Context, found *wire.SurveyResponse) error {
	delegates, err := m.client.Delegates(ctx, m.signer, m.charter.Ledger)
	if err != nil {
		return err
	}
	tally := m.tally()
	for _, d := range delegates {
		if d.Expires.After(time.Now()) {
			tally.Delegate(m.signer.Name, d.Name, d.Methods)
		}
	}
	found.Delegates = tally.Uses
	return nil
}

func (m member) timers(ctx context.Context, found *wire.SurveyResponse) error {
	tally, pages := m.tally(), 0
	for page, err := range m.client.Timers(ctx, m.signer, client.Listing{Prefix: m.prefix()}) {
		if err != nil {
			return err
		}
		for _, t := range page.Timers {
			tally.Timer(strings.TrimPrefix(t.Key, m.prefix()), t.Method, t.OnReject, t.Args)
		}
		found.Timers, pages = tally.Uses, pages+1
		if pages == ownPages {
			tally.More = tally.More || page.Next != ""
			break
		}
	}
	return nil
}

func (m member) records(ctx context.Context, found *wire.SurveyResponse) error {
	kinds, pages := rule.ChangeLogs.In(m.charter.Format), 0
	listing := client.Listing{Prefix: m.prefix(), Limit: limits.SurveyRecords, Kinds: kinds}
	for page, err := range m.client.List(ctx, m.signer, listing) {
		if err != nil {
			return err
		}
		for _, v := range page.Values {
			_, key, _ := strings.Cut(v.Key, "/")
			mayBeBalance := v.IsBalance || !kinds && strings.Trim(string(v.JSON), "0123456789") == ""
			found.Records = append(found.Records, &wire.StateEntry{Key: key, Json: v.JSON, Balance: mayBeBalance})
		}
		found.MoreRecords, pages = page.Next != "", pages+1
		if pages == ownPages {
			break
		}
	}
	return nil
}
