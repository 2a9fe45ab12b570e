package bench

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/jsonl"
)

// exportsAtOnce is how many ledgers are read together. Hundreds of validators would fill the driver's link until some
// connection missed its ping.
const exportsAtOnce = 6

// Export writes the state of a network that is at rest to a file. It reads every key from every validator and observer, and
// fails unless all those of a ledger hold the same. It begins again if one cannot be read, since its seat may be
// changing hands.
func (n *Network) Export(ctx context.Context, path string) error {
	retrying, cancel := context.WithTimeout(ctx, recoveryTime)
	defer cancel()
	for {
		err := n.export(ctx, path)
		if !errors.Is(err, client.ErrRefused) || !sleep(retrying, sampleEvery) {
			return err
		}
		n.Client.Refresh(retrying)
	}
}

func (n *Network) export(ctx context.Context, path string) error {
	return writeFile(path, func(file io.Writer) error {
		var mu sync.Mutex
		out := jsonl.NewWriter(file)
		var group errgroup.Group
		group.SetLimit(exportsAtOnce)
		for _, ledger := range n.ledgers {
			var line struct {
				Key   string         `json:"key"`
				Value jsontext.Value `json:"value"`
			}
			group.Go(func() error {
				return n.exportLedger(ctx, ledger, func(key string, value []byte) {
					mu.Lock()
					defer mu.Unlock()
					line.Key, line.Value = key, value
					out.Write(&line)
				})
			})
		}
		return errors.Join(group.Wait(), out.Flush())
	})
}

// summary tells one validator's state from another's.
type summary struct {
	keys int
	hash uint64
}

// exportLedger yields the keys of the first seat.
func (n *Network) exportLedger(ctx context.Context, ledger string, yield func(key string, value []byte)) error {
	validators, err := n.canvass(ledger).Keepers(ctx, recoveryTime)
	if err != nil {
		return err
	}
	seed, summaries := maphash.MakeSeed(), make([]summary, len(validators))
	err = n.canvass(ledger).Export(ctx, validators, func(seat int, key string, value []byte) {
		s := &summaries[seat]
		s.keys, s.hash = s.keys+1, maphash.Comparable(seed, [3]uint64{s.hash, maphash.String(seed, key), maphash.Bytes(seed, value)})
		if seat == 0 {
			yield(key, value)
		}
	})
	if err != nil {
		return err
	}
	for seat, s := range summaries {
		if s != summaries[0] {
			return fmt.Errorf("the validators of %s differ: seat 0 holds %d keys, and %s holds %d that are not the same",
				ledger, summaries[0].keys, validators[seat].Name, s.keys)
		}
	}
	return nil
}
