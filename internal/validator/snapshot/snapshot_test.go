package snapshot_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/snapshot"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

const (
	asker  = 0
	height = 7
	keys   = 60 // of 100 KB, so that there are several parts
)

var committee = certifytest.New("cash", wire.Scheme_SCHEME_ED25519)

func key(seat int) order.NodeKey {
	return order.NodeKey(committee.Set.GetValidators()[seat].GetNodeKey())
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func value(state string, n int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%5s%5d", state, n), 10_000)
}

func encode(message proto.Message) []byte {
	encoded, _ := proto.Marshal(message)
	return encoded
}

type receiver interface{ Receive(order.NodeKey, []byte) }

type ledger struct {
	t     testing.TB
	nodes sync.Map
	// parts is the size of the checkpoint's record, if it is to be large, and delay holds a message back.
	parts int
	delay func(from order.NodeKey, transfer *nodepb.Transfer)
}

type link struct {
	*ledger
	from   order.NodeKey
	tamper func([]byte) []byte
}

func (l link) Send(to order.NodeKey, message []byte) {
	if l.tamper != nil {
		message = l.tamper(message)
	}
	go func() {
		var transfer nodepb.Transfer
		if l.delay != nil && proto.Unmarshal(message, &transfer) == nil {
			l.delay(l.from, &transfer)
		}
		if node, ok := l.nodes.Load(to); ok {
			node.(receiver).Receive(l.from, message)
		}
	}()
}

func (l *ledger) saved(state string) []byte { return bytes.Repeat(value(state, 0), 15+10*l.parts) }

func (l *ledger) config(seat int, tamper func([]byte) []byte) snapshot.Config {
	return snapshot.Config{
		Consortium: []byte("consortium"), Ledger: "cash", Key: committee.Keys[seat].Node,
		Network: link{l, key(seat), tamper}, Log: slog.New(slog.DiscardHandler),
		Agrees: func(order.NodeKey) bool { return true },
	}
}

func (l *ledger) store() *store.Store {
	s, err := store.Open(store.Options{FS: vfs.NewMem(), Log: slog.New(slog.DiscardHandler), Failed: func(error) {}})
	must(l.t, err)
	l.t.Cleanup(func() { must(l.t, s.Close()) })
	return s
}

// serve starts a seat with one checkpoint.
func (l *ledger) serve(seat int, at uint64, state string, tamper func([]byte) []byte) (*snapshot.Server, *store.Store) {
	s := l.store()
	for n := range keys {
		s.Set(fmt.Sprint(n), value(state, n))
	}
	must(l.t, s.Commit(s.Freeze(), encode(&nodepb.Checkpoint{Height: at, Saved: l.saved(state)})))
	server := snapshot.NewServer(l.config(seat, tamper))
	server.Add(at, s.Snapshot())
	l.nodes.Store(key(seat), server)
	l.t.Cleanup(server.Close)
	return server, s
}

func (l *ledger) fetcher() *snapshot.Fetcher {
	fetcher := snapshot.NewFetcher(l.config(asker, nil), func() *wire.ValidatorSet { return committee.Set })
	l.nodes.Store(key(asker), fetcher)
	return fetcher
}

// attend starts a seat that has no checkpoint, and has looked for one in vain.
func (l *ledger) attend(seat int) {
	fetcher := snapshot.NewFetcher(l.config(seat, nil), nil)
	over, cancel := context.WithCancel(l.t.Context())
	cancel()
	_, _ = fetcher.Fetch(over, 0, nil)
	l.nodes.LoadOrStore(key(seat), fetcher)
}

// witness is a seat that lists a checkpoint that too few hold, and vouches for nothing.
type witness struct{ link }

func (w witness) Receive(from order.NodeKey, _ []byte) {
	w.Send(from, encode(&nodepb.Transfer{Step: &nodepb.Transfer_Held{Held: &nodepb.Held{Heights: []uint64{1}}}}))
}

func (l *ledger) wantGoodState() {
	for _, seat := range []int{5, 6} { // Five must answer.
		l.nodes.LoadOrStore(key(seat), witness{link{l, key(seat), nil}})
	}
	s := l.store()
	record, err := l.fetcher().Fetch(l.t.Context(), 0, s)
	must(l.t, err)
	if record.GetHeight() != height || !bytes.Equal(record.GetSaved(), l.saved("good")) {
		l.t.Fatalf("got a wrong record, of height %d", record.GetHeight())
	}
	for n := range keys {
		if !bytes.Equal(s.Get(fmt.Sprint(n)), value("good", n)) {
			l.t.Fatalf("key %d is wrong", n)
		}
	}
}

func TestTwoForgersAreOutvoted(t *testing.T) {
	for name, forgedHeight := range map[string]uint64{"same height": height, "later height": height + 1} {
		t.Run(name, func(t *testing.T) {
			l := &ledger{t: t}
			l.serve(1, forgedHeight, "bad", nil)
			l.serve(2, forgedHeight, "bad", nil)
			for seat := 3; seat < 6; seat++ {
				l.serve(seat, height, "good", nil)
			}
			l.wantGoodState()
		})
	}
}

func TestVouchersThatSendWrongPartsArePassedOver(t *testing.T) {
	l := &ledger{t: t}
	spoil := func(message []byte) []byte { return bytes.ReplaceAll(message, []byte("good"), []byte("evil")) }
	l.serve(1, height, "good", spoil)
	l.serve(2, height, "good", spoil)
	l.serve(3, height, "good", nil)
	l.wantGoodState()
}

func TestVouchersThatDawdleGetOnlyTheirShareOfTheTime(t *testing.T) {
	const parts, dawdle = 30, 400 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		l := &ledger{t: t, parts: parts}
		l.serve(1, height, "good", nil)
		l.serve(2, height, "good", nil)
		l.serve(3, height, "good", nil)
		// Whichever is asked first is a liar.
		var liar atomic.Pointer[order.NodeKey]
		var sent atomic.Int64
		began := time.Now()
		l.delay = func(from order.NodeKey, transfer *nodepb.Transfer) {
			if transfer.GetPart() != nil {
				if liar.CompareAndSwap(nil, &from); *liar.Load() == from {
					sent.Add(1)
					time.Sleep(time.Until(began.Add(time.Duration(transfer.GetPart().GetIndex()+1) * dawdle)))
				}
			}
		}
		l.wantGoodState()
		if sent.Load() > parts*3/4 {
			t.Fatalf("the liar was asked for %d parts of %d", sent.Load(), parts)
		}
		time.Sleep(time.Minute)
	})
}

func TestTwoValidatorsAreNotBelieved(t *testing.T) {
	l := &ledger{t: t}
	l.serve(1, height, "bad", nil)
	l.serve(2, height, "bad", nil)
	if _, err := l.fetcher().Fetch(t.Context(), 0, l.store()); !errors.Is(err, snapshot.ErrUnavailable) {
		t.Fatalf("got %v", err)
	}
}

func TestOnlyAPinKeepsAnOldCheckpoint(t *testing.T) {
	l := &ledger{t: t}
	pinned, pinnedStore := l.serve(1, height, "good", nil)
	other, otherStore := l.serve(4, height, "other", func([]byte) []byte { return nil })
	l.nodes.Delete(key(4))
	l.serve(2, height, "good", nil)
	l.serve(3, height, "good", nil)
	l.wantGoodState()
	var kept, dropped uint64
	for later := uint64(height + 1); later < height+10; later++ {
		kept, dropped = pinned.Add(later, pinnedStore.Snapshot()), other.Add(later, otherStore.Snapshot())
	}
	if kept != height || dropped <= height {
		t.Fatalf("the oldest checkpoint is %d with a pin and %d without", kept, dropped)
	}
}

func FuzzReceive(f *testing.F) {
	f.Add(encode(&nodepb.Transfer{Step: &nodepb.Transfer_Pin{Pin: height}}))
	f.Add(encode(&nodepb.Transfer{Step: &nodepb.Transfer_Fetch{Fetch: &nodepb.Part{Height: height, Index: 1<<32 - 1}}}))
	f.Add(encode(&nodepb.Transfer{Step: &nodepb.Transfer_Vouch{Vouch: &nodepb.Vouch{Signature: make([]byte, 64)}}}))
	l := &ledger{t: f}
	server, _ := l.serve(1, height, "good", nil)
	state := l.store()
	f.Fuzz(func(t *testing.T, message []byte) {
		fetcher := l.fetcher()
		server.Receive(key(2), message)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Millisecond)
		defer cancel()
		go func() {
			for seat := 0; ctx.Err() == nil; seat++ {
				fetcher.Receive(key(2+seat%2), message)
			}
		}()
		if _, err := fetcher.Fetch(ctx, 0, state); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("two validators' bytes gave %v", err)
		}
	})
}
