package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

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
	// changesPatience is the wait for equal lists of changes. Binaries that compress differently never give them.
	changesPatience = 5 * time.Second
	// forgetAfter is how many questions in a row a seat may leave unanswered before its list no longer counts.
	forgetAfter   = 50
	listedHeights = heldCheckpoints + 1
	// aloneAfter is how long after it starts a validator counts seats without a checkpoint, such as its own, among the five that
	// must answer. They know no better than a kept key whether their set is the present one, but by then any later set has had
	// time to dial it.
	aloneAfter = 5 * time.Second
)

// ErrUnavailable means that no checkpoint could be had this time.
var ErrUnavailable = errors.New("too few validators offer a snapshot")

// ErrNoneMade is the ErrUnavailable of an asker that is not cut off: with the seats that have answered, it makes a quorum.
var ErrNoneMade = fmt.Errorf("%w", ErrUnavailable)

// Fetcher gets checkpoints from the other validators.
type Fetcher struct {
	Config
	// inbox has no buffer, so each peer waits its turn, and holds one message at most.
	inbox chan message
	// finished is closed while no fetch is under way.
	finished   atomic.Pointer[chan struct{}]
	validators func() *wire.ValidatorSet
	began      time.Time
	patience   time.Duration
}

// NewFetcher returns a Fetcher that believes three of the newest validators that it knows.
func NewFetcher(config Config, validators func() *wire.ValidatorSet) *Fetcher {
	return &Fetcher{Config: config, inbox: make(chan message), validators: validators, began: time.Now(), patience: firstPatience}
}

type message struct {
	from order.NodeKey
	*nodepb.Transfer
}

// Receive takes a message from a validator of this ledger, which may be lying. During a fetch it waits to be heard.
// Nothing is answered before the first fetch, since a validator that is starting has yet to read what it knows.
func (f *Fetcher) Receive(from order.NodeKey, encoded []byte) {
	finished, transfer := f.finished.Load(), &nodepb.Transfer{}
	if finished == nil || untrusted.UnmarshalPeer(encoded, transfer) != nil {
		return
	}
	if transfer.GetList() { // It has nothing to offer, but the asker may need its seat to make a quorum.
		f.answer(from, &nodepb.Held{}, nil)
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
	encoded  []byte
	vouchers []order.NodeKey
}

// Fetch fills an empty store with a checkpoint at or above a height, and returns the record to commit with it.
func (f *Fetcher) Fetch(ctx context.Context, atLeast uint64, state *store.Store) (*nodepb.Checkpoint, error) {
	loader := sync.OnceValue(func() *store.Loader { return state.Load() })
	record, err := f.fetch(ctx, nil, atLeast, func(_ *offer, _ uint32, part []byte) error { return loader().AddPiece(part) })
	if record == nil {
		return nil, err
	}
	flushed := loader().Flush()
	if errors.Is(flushed, store.ErrMalformedRun) && err != nil { // The download has ended between two pieces.
		return record, err
	}
	return record, cmp.Or(flushed, err)
}

// fetch hands over the parts that follow the record, which it counts from 0.
func (f *Fetcher) fetch(
	ctx context.Context, since []byte, atLeast uint64, use func(o *offer, index uint32, part []byte) error,
) (*nodepb.Checkpoint, error) {
	finished := make(chan struct{})
	f.finished.Store(&finished)
	defer close(finished)
	o, err := f.agree(ctx, since, max(atLeast, 1))
	if err != nil {
		return nil, err
	}
	f.Log.Info("fetching a snapshot", "height", o.GetHeight(), "parts", len(o.GetParts())/sha256.Size, "only_changes", since != nil)
	record := &nodepb.Checkpoint{Consortium: f.Consortium, Ledger: f.Ledger, Height: o.GetHeight()}
	err = f.download(ctx, o, func(index uint32, part []byte) error {
		if index >= o.GetRecordParts() {
			return use(o, index-o.GetRecordParts(), part)
		}
		record.Saved = append(record.Saved, part...)
		return nil
	})
	return record, err
}

// agree pins the newest checkpoint that f + 1 validators hold, and waits for as many to describe it alike.
func (f *Fetcher) agree(ctx context.Context, since []byte, atLeast uint64) (*offer, error) {
	ticker := time.NewTimer(0)
	defer ticker.Stop()
	held, vouches := map[order.NodeKey][]uint64{}, map[order.NodeKey][]byte{}
	unanswered := map[order.NodeKey]int{}
	var height uint64
	noneAfter := listPatience
	if since != nil { // No later checkpoint can bring changes that are not there now.
		noneAfter = 3 * askEvery
	}
	warning := rate.Sometimes{Interval: reportEvery}
	for began := time.Now(); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case m := <-f.inbox:
			unanswered[m.from] = 0
			if heights := m.GetHeld().GetHeights(); m.GetHeld() != nil && len(heights) <= listedHeights {
				held[m.from] = heights
			} else if m.GetStale().GetMustered() { // It vouches for nothing, but it knows that this set is the present one.
				held[m.from] = nil
			}
			if o := f.open(m.from, m.GetVouch()); o != nil && o.GetHeight() == height && height > 0 && bytes.Equal(o.GetSince(), since) {
				vouches[m.from] = o.encoded
				if f.match(vouches, o) {
					return o, o.check()
				}
			}
		case <-ticker.C:
			ticker.Reset(askEvery)
			seats := f.seats()
			// A seat that has died must not keep the asker waiting for a checkpoint that too few of the living hold.
			living := slices.DeleteFunc(slices.Clone(seats), func(seat order.NodeKey) bool {
				return unanswered[seat] > forgetAfter && vouches[seat] == nil
			})
			common := CommonHeights(held, living, f.validators().Witnesses(), atLeast)
			switch waited := time.Since(began); {
			case since != nil && waited > changesPatience:
				return nil, ErrUnavailable
			case len(common) == 0 && waited > noneAfter && len(held)+1 >= f.validators().Quorum():
				return nil, ErrNoneMade
			case len(common) == 0 && waited > listPatience, waited > vouchPatience:
				return nil, ErrUnavailable
			}
			if len(common) > 0 && !f.confirmed(held, seats) {
				common = nil
				warning.Do(func() {
					f.Log.Info("waiting for a quorum of the ledger's validators to answer, before it trusts a snapshot", "answered", len(held))
				})
			}
			if !slices.Contains(common, height) {
				height = slices.Max(append(common, 0))
				clear(vouches)
			}
			for _, seat := range seats {
				unanswered[seat]++
				f.send(seat, listOf(since))
				if height > 0 && vouches[seat] == nil {
					f.send(seat, pinOf(height, since))
				}
			}
		}
	}
	return nil, context.Cause(ctx)
}

// confirmed reports whether enough seats have answered to show that they are the present ones.
func (f *Fetcher) confirmed(held map[order.NodeKey][]uint64, seats []order.NodeKey) bool {
	self, _ := identity.PublicKey(f.Key) // The node has checked its key.
	answered := 0
	for _, seat := range seats {
		heights, heard := held[seat]
		heard = heard || bytes.Equal(seat[:], self) && f.Agrees(seat)
		if len(heights) > 0 || heard && time.Since(f.began) >= aloneAfter {
			answered++
		}
	}
	return answered >= f.validators().Quorum()
}

func (f *Fetcher) seats() (keys []order.NodeKey) {
	for _, validator := range f.validators().GetValidators() {
		keys = append(keys, order.NodeKey(validator.GetNodeKey()))
	}
	return keys
}

// CommonHeights returns the checkpoints, at or above a height, that enough of some seats list.
func CommonHeights(held map[order.NodeKey][]uint64, seats []order.NodeKey, vouchers int, atLeast uint64) (common []uint64) {
	holders := map[uint64]int{}
	for _, seat := range seats {
		for _, height := range slices.Compact(slices.Sorted(slices.Values(held[seat]))) {
			holders[height]++
			if holders[height] == vouchers && height >= atLeast {
				common = append(common, height)
			}
		}
	}
	return common
}

// open returns what a vouch offers, or nil unless its sender has signed it.
func (f *Fetcher) open(by order.NodeKey, vouch *nodepb.Vouch) *offer {
	o := &offer{Manifest: &nodepb.Manifest{}, encoded: vouch.GetManifest()}
	signature := &wire.Signature{PublicKey: by[:], Signature: vouch.GetSignature()}
	if vouch == nil || !(identity.Claim{Digest: Digest(f.Consortium, f.Ledger, o.encoded), Signature: signature}).Valid() ||
		untrusted.Unmarshal(o.encoded, o.Manifest) != nil {
		return nil
	}
	return o
}

// match finds the seats that have vouched for an offer, and reports whether they are enough.
func (f *Fetcher) match(vouches map[order.NodeKey][]byte, o *offer) bool {
	o.vouchers = slices.DeleteFunc(f.seats(), func(seat order.NodeKey) bool { return !bytes.Equal(vouches[seat], o.encoded) })
	return len(o.vouchers) >= f.validators().Witnesses()
}

func (o *offer) check() error {
	if o.GetVersion() > limits.Format {
		return fmt.Errorf("the ledger's snapshots are of version %d: this validator needs a newer binary", o.GetVersion())
	}
	return nil
}
