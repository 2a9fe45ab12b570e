package impact

import (
	"context"
	"fmt"
	"sync"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/wire"
)

// patience is how long a ledger has for each step of a check, but for a survey.
const patience = 3 * time.Second

// Network is a Consortium of real ledgers. It asks for each charter and source once, so a ledger that is down costs one wait.
type Network struct {
	Client    *client.Client
	Foundings []*wire.LedgerGenesis
	// Asker returns who signs the questions to a ledger, and whether that is a member and not a validator.
	Asker func(ledger string) (_ client.Signer, isMember bool, _ error)

	charters, sources sync.Map
}

func once[T any](answers *sync.Map, question string, ask func() (T, error)) (T, error) {
	answer, _ := answers.LoadOrStore(question, sync.OnceValues(ask))
	return answer.(func() (T, error))()
}

// Charter implements Consortium.
func (n *Network) Charter(ctx context.Context, ledger string) (*wire.Inspection, error) {
	return once(&n.charters, ledger, func() (*wire.Inspection, error) {
		asker, _, err := n.Asker(ledger)
		if err != nil {
			return nil, err
		}
		if n.Client.Trust().Validators(ledger) == nil {
			return nil, fmt.Errorf("this folder knows no ledger %.80q", ledger)
		}
		validators, _ := n.Client.Validators(ledger) // The ledger is known.
		seeking, stop := client.Within(ctx, patience, validators...)
		defer stop()
		n.Client.RefreshLedgers(seeking, ledger)
		ctx, cancel := client.Within(ctx, patience, validators...)
		defer cancel()
		return watch.Charter(ctx, n.Client, asker, ledger)
	})
}

// Source implements Consortium.
func (n *Network) Source(ctx context.Context, ledger, contract string) (*wire.SourceResponse, error) {
	return once(&n.sources, ledger+"/"+contract, func() (*wire.SourceResponse, error) {
		if _, err := n.Charter(ctx, ledger); err != nil {
			return nil, err
		}
		asker, _, _ := n.Asker(ledger) // It has asked for the charter.
		return watch.Source(ctx, n.Client, asker, ledger, contract)
	})
}

// Founding implements Consortium.
func (n *Network) Founding(ledger string) []*wire.ContractVersion {
	for _, founding := range n.Foundings {
		if founding.Validators.GetLedger() == ledger {
			return founding.Contracts
		}
	}
	return nil
}

// Evidence implements Consortium. If too few validators give a member a survey, what it may list stands in for that.
func (n *Network) Evidence(ctx context.Context, ledger, contract string) (all []Evidence) {
	asker, isMember, _ := n.Asker(ledger) // It has asked for the source, and so for the charter.
	charter, _ := n.Charter(ctx, ledger)
	m, alone := member{n.Client, asker, charter, contract}, true
	if !isMember || m.standing().GetAuditor() {
		all = append(all, n.surveys(ctx, asker, ledger, contract))
		alone = len(all[0].Surveys) <= all[0].Liars
	}
	if isMember {
		all = append(all, m.evidence(ctx, alone))
	}
	return all
}

func (n *Network) surveys(ctx context.Context, asker client.Signer, ledger, contract string) Evidence {
	set, surveys, err := watch.Surveys(ctx, n.Client, asker, ledger, contract)
	share := fmt.Sprintf("%d of %d validators", len(surveys), set.Seats())
	e := Evidence{Surveys: surveys, Liars: set.Faulty(), Origin: "from " + share}
	switch {
	case len(surveys) == 0:
		e.Gaps = map[Topic]string{Stored: fmt.Sprintf("no validator showed its timers, drafts, delegates and records: %v", err)}
	case len(surveys) <= 2*e.Liars:
		e.Gaps = map[Topic]string{Stored: fmt.Sprintf("only %s showed their data, and %d may lie: %v", share, e.Liars, err)}
	}
	return e
}
