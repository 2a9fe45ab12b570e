package staff

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/client"
)

// Listed is a delegate, with the ledgers that have it so.
type Listed struct {
	Name      string   `json:"name"`
	PublicKey string   `json:"public_key"`
	Methods   []string `json:"methods"`
	Reads     []string `json:"reads"`
	ExpiresMs int64    `json:"expires_ms"`
	Paired    bool     `json:"paired"`
	// State is active, expired or suspended.
	State   string   `json:"state"`
	Ledgers []string `json:"ledgers"`
}

func listed(d client.Delegate) *Listed {
	row := &Listed{
		Name: d.Name, PublicKey: hex.EncodeToString(d.PublicKey), ExpiresMs: d.Expires.UnixMilli(), Paired: d.Paired,
		Methods: append([]string{}, d.Methods...), Reads: append([]string{}, d.Reads...), State: "active",
	}
	if d.Suspended {
		row.State = "suspended"
	} else if time.Now().After(d.Expires) {
		row.State = "expired"
	}
	return row
}

// List returns the delegates by name, along with any errors. One that the ledgers know differently is there several times.
func (s Staff) List(ctx context.Context) (rows []*Listed, err error) {
	ledgers := s.ledgers()
	findings := onEach(ledgers, func(_ int, ledger string) (f finding) {
		f.found, f.err = s.Client.Delegates(ctx, s.Member, ledger)
		return f
	})
	rows = []*Listed{}
	alike := map[string]*Listed{}
	answered := slices.ContainsFunc(findings, func(f finding) bool { return f.err == nil })
	for n, f := range findings {
		if !answered || !client.KeepsNoDelegates(f.err) {
			err = errors.Join(err, f.err)
		}
		for _, d := range f.found {
			row := listed(d)
			text := fmt.Sprintf("%#v", *row)
			if alike[text] == nil {
				alike[text], rows = row, append(rows, row)
			}
			alike[text].Ledgers = append(alike[text].Ledgers, ledgers[n])
		}
	}
	slices.SortStableFunc(rows, func(a, b *Listed) int { return strings.Compare(a.Name, b.Name) })
	return rows, err
}
