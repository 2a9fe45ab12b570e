package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

const (
	askEvery     = 100 * time.Millisecond
	listPatience = 3 * time.Second
	// vouchPatience lets the others read a very large state. It counts only while three of them hold the checkpoint.
	vouchPatience = time.Hour
	listedHeights = heldCheckpoints + 1
)

// ErrUnavailable means that no checkpoint could be had this time.
var ErrUnavailable = errors.New("too few validators offer a snapshot")

// Fetcher gets checkpoints from the other validators.
type Fetcher struct {
	Config
	// inbox has no buffer, so each peer waits its turn, and holds one message at most.
	inbox chan message
	// finished is closed while no fetch is under way.
	finished   atomic.Pointer[chan struct{}]
	validators func() *wire.ValidatorSet
}

// NewFetcher returns a Fetcher that believes three of the newest validators that it knows.
func NewFetcher(config Config, validators func() *wire.ValidatorSet) *Fetcher {
	return &Fetcher{Config: config, inbox: make(chan message), validators: validators}
}

type message struct {
	from order.NodeKey
	*nodepb.Transfer
}

// Receive takes a message from a validator of this ledger, which may be lying. During a fetch it waits to be heard.
func (f *Fetcher) Receive(from order.NodeKey, encoded []byte) {
	finished, transfer := f.finished.Load(), &nodepb.Transfer{}
	if finished == nil || untrusted.Unmarshal(encoded, transfer) != nil {
		return
	}
	select {
	case f.inbox <- message{from, transfer}:
	case <-*finished:
	}
}

// offer is a checkpoint that enough validators have vouched for.
type offer struct {
	*nodepb.Manifest
	sources []order.NodeKey
}

// Fetch fills an empty store with a checkpoint at or above a height, and returns the record to commit with it.
func (f *Fetcher) Fetch(ctx context.Context, atLeast uint64, state *store.Store) (*nodepb.Checkpoint, error) {
	finished := make(chan struct{})
	f.finished.Store(&finished)
	defer close(finished)
	o, err := f.agree(ctx, max(atLeast, 1))
	if err != nil {
		return nil, err
	}
	f.Log.Info("fetching a snapshot", "height", o.GetHeight(), "parts", len(o.GetParts())/sha256.Size)
	record := &nodepb.Checkpoint{Consortium: f.Consortium, Ledger: f.Ledger, Height: o.GetHeight()}
	loader := state.Load()
	err = f.download(ctx, o, func(index uint32, part []byte) error {
		if index >= o.GetRecordParts() {
			return writePart(loader, part)
		}
		record.Saved = append(record.Saved, part...)
		return nil
	})
	return record, cmp.Or(loader.Flush(), err)
}

// agree pins the newest checkpoint that three validators hold, and waits for three to describe it alike.
func (f *Fetcher) agree(ctx context.Context, atLeast uint64) (*offer, error) {
	ticker := time.NewTicker(askEvery)
	defer ticker.Stop()
	held, vouches := map[order.NodeKey][]uint64{}, map[order.NodeKey]*nodepb.Vouch{}
	var height uint64
	for began := time.Now(); ; {
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case m := <-f.inbox:
			if heights := m.GetHeld().GetHeights(); m.GetHeld() != nil && len(heights) <= listedHeights {
				held[m.from] = heights
			}
			if f.signed(m.from, m.GetVouch()) {
				vouches[m.from] = m.GetVouch()
				if o, err := f.match(vouches, m.GetVouch(), height); o != nil || err != nil {
					return o, err
				}
			}
		case <-ticker.C:
			seats := f.seats()
			if common := commonHeights(held, seats, atLeast); !slices.Contains(common, height) {
				height = slices.Max(append(common, 0))
			}
			if waited := time.Since(began); height == 0 && waited > listPatience || waited > vouchPatience {
				return nil, ErrUnavailable
			}
			f.ask(seats, &nodepb.Transfer{Step: &nodepb.Transfer_List{List: true}})
			f.ask(seats, &nodepb.Transfer{Step: &nodepb.Transfer_Pin{Pin: height}})
		}
	}
}

func (f *Fetcher) seats() (keys []order.NodeKey) {
	for _, validator := range f.validators().GetValidators() {
		keys = append(keys, order.NodeKey(validator.GetNodeKey()))
	}
	return keys
}

func (f *Fetcher) ask(peers []order.NodeKey, transfer *nodepb.Transfer) {
	for _, peer := range peers {
		f.send(peer, transfer)
	}
}

func commonHeights(held map[order.NodeKey][]uint64, seats []order.NodeKey, atLeast uint64) (common []uint64) {
	holders := map[uint64]int{}
	for _, seat := range seats {
		for _, height := range slices.Compact(slices.Sorted(slices.Values(held[seat]))) {
			if holders[height]++; holders[height] == vouchers && height >= atLeast {
				common = append(common, height)
			}
		}
	}
	return common
}

func (f *Fetcher) signed(by order.NodeKey, vouch *nodepb.Vouch) bool {
	signature := &wire.Signature{PublicKey: by[:], Signature: vouch.GetSignature()}
	return vouch != nil && identity.Claim{Digest: Digest(f.Consortium, f.Ledger, vouch.GetManifest()), Signature: signature}.Valid()
}

// match returns an offer if enough seats have signed the same manifest as the latest vouch, for the wanted height.
func (f *Fetcher) match(vouches map[order.NodeKey]*nodepb.Vouch, latest *nodepb.Vouch, height uint64) (*offer, error) {
	o := &offer{Manifest: &nodepb.Manifest{}}
	o.sources = slices.DeleteFunc(f.seats(), func(seat order.NodeKey) bool {
		return vouches[seat] == nil || !bytes.Equal(vouches[seat].GetManifest(), latest.GetManifest())
	})
	if len(o.sources) < vouchers || proto.Unmarshal(latest.GetManifest(), o.Manifest) != nil || o.GetHeight() != height {
		return nil, nil
	}
	if o.GetVersion() > limits.Format {
		return nil, fmt.Errorf("the ledger's snapshots are of version %d: this validator needs a newer binary", o.GetVersion())
	}
	// The order is random, so that two who fetch at once seldom burden the same source.
	rand.Shuffle(len(o.sources), func(i, j int) { o.sources[i], o.sources[j] = o.sources[j], o.sources[i] })
	return o, nil
}
