package watch

import (
	"cmp"
	"context"
	"fmt"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/sites"
	"harbourline.example/calltree/wire"
)

// Sites returns where a ledger's validators are, as f + 1 of them report it alike. It needs no key.
func Sites(ctx context.Context, c *client.Client, ledger string) ([]*wire.Placement, error) {
	set, replies, err := askAll(ctx, c, ledger, aQuorum, (*client.Validator).Health)
	reports, err := answers(replies, err)
	if found := agreedSites(set, reports); found != nil {
		return found.Sites, nil
	}
	return nil, fmt.Errorf("too few validators of %s say where they are: %w", ledger, cmp.Or(err, errDisagreement))
}

func agreedSites(set *wire.ValidatorSet, reports []*wire.HealthResponse) *wire.HealthResponse {
	var said []*wire.HealthResponse
	for _, report := range reports {
		if report.Answers() {
			said = append(said, &wire.HealthResponse{Sites: report.Sites})
		}
	}
	return agreed(set, said)
}

// addSites only warns, since a ledger that one site's loss would stop is healthy until then.
func (h *Health) addSites(reports []*wire.HealthResponse) {
	if layout := sites.NewLayout(h.Validators, agreedSites(h.Validators, reports).GetSites()); len(layout.Named()) > 0 {
		h.Warnings = append(h.Warnings, layout.Warnings()...)
		delete(layout, "")
		h.Sites = layout
	}
}
