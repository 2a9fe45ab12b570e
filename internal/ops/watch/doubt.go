package watch

import (
	"cmp"
	"context"
	"maps"
	"math/big"
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// Doubt is what one ledger holds on one key, in one mode, for a root's undecided trees.
type Doubt struct {
	Root  string `json:"root"`
	Key   string `json:"key"`
	Mode  string `json:"mode"`
	Trees int    `json:"trees"`
	// Debits and Credits add up the reservations.
	Debits   *big.Int `json:"debits"`
	Credits  *big.Int `json:"credits"`
	OldestMs int64    `json:"oldest_ms"`
}

// InDoubt sums up a ledger's holds that are at least of some age, for one root or with "" for all.
func InDoubt(
	ctx context.Context, c *client.Client, signer client.Signer, ledger, root string, age time.Duration,
) (doubts []*Doubt, err error) {
	witness, err := Inspect(ctx, c, signer, ledger)
	if err != nil {
		return nil, err
	}
	if witness.Withheld {
		return nil, ErrWithheld(witness.Inspection)
	}
	for _, held := range witness.Roots {
		if root != "" && held.Root != root || held.OldestMs < age.Milliseconds() {
			continue
		}
		listed, err := witness.Holds(ctx, signer, "", held.Root)
		if err != nil {
			return nil, err
		}
		doubts = append(doubts, sum(ledger, listed, age)...)
	}
	return doubts, nil
}

func sum(ledger string, holds []*wire.HoldDetail, age time.Duration) []*Doubt {
	doubts := map[[2]string]*Doubt{}
	for _, hold := range holds {
		if hold.Queued || hold.AgeMs < age.Milliseconds() {
			continue
		}
		key := hold.Key
		if hold.Mode == request.OutsideHold { // Each order has a key of its own, so they are summed by their port.
			key, _, _ = strings.Cut(key, "/")
		}
		doubt := doubts[[2]string{key, hold.Mode}]
		if doubt == nil {
			doubt = &Doubt{Root: hold.Root, Key: ledger + "/" + key, Mode: hold.Mode, Debits: new(big.Int), Credits: new(big.Int)}
			doubts[[2]string{key, hold.Mode}] = doubt
		}
		doubt.Trees++
		doubt.OldestMs = max(doubt.OldestMs, hold.AgeMs)
		doubt.Debits.Sub(doubt.Debits, big.NewInt(min(hold.Amount, 0)))
		doubt.Credits.Add(doubt.Credits, big.NewInt(max(hold.Amount, 0)))
	}
	return slices.SortedFunc(maps.Values(doubts), func(a, b *Doubt) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Mode, b.Mode))
	})
}
