package snapshot

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator/nodepb"
)

// A download cannot tell a slow link from a source that dawdles, so it does not try to. Each source is asked for another
// part whenever it has delivered one, which gives the quick ones most of the work. A part is asked of a second source only
// when that one has nothing else to do. So a slow link carries each part about once, and a liar holds nothing up.
const (
	renewEvery = 500 * time.Millisecond
	// partsPerSource is the most parts that one source owes at a time, and partsAhead the most that wait for an earlier one.
	partsPerSource = 4
	partsAhead     = 32
	// firstSilence is how long a source may send nothing before what it owes counts as lost. It doubles each time.
	firstSilence = 8 * time.Second
	// firstPatience is how long a download may get no part at all. It doubles for each download that ends that way.
	firstPatience = 45 * time.Second
	lastPatience  = 15 * time.Minute
	reportEvery   = 30 * time.Second
)

// source is a validator that has vouched for the checkpoint.
type source struct {
	key       order.NodeKey
	owes      []uint32
	delivered int
	heardAt   time.Time
	silence   time.Duration
}

type download struct {
	*Fetcher
	*offer
	hashes  [][]byte
	sources []*source
	// The parts below next have been used, and those from asked on have never been asked for.
	next, asked uint32
	arrived     map[uint32][]byte
}

// download hands over the parts in order.
func (f *Fetcher) download(ctx context.Context, o *offer, use func(index uint32, part []byte) error) error {
	hashes := slices.Collect(slices.Chunk(o.GetParts(), sha256.Size))
	d := &download{Fetcher: f, offer: o, hashes: hashes, arrived: map[uint32][]byte{}}
	for _, key := range o.vouchers {
		d.addSource(key)
	}
	stalled, renew, report := time.NewTimer(f.patience), time.NewTicker(renewEvery), time.NewTicker(reportEvery)
	defer stalled.Stop()
	defer renew.Stop()
	defer report.Stop()
	for int(d.next) < len(d.hashes) {
		for _, s := range d.sources {
			d.employ(s)
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-renew.C:
			d.renew()
		case <-report.C:
			f.Log.Info("still fetching the snapshot", "height", o.GetHeight(), "has", d.next, "parts", len(d.hashes))
		case <-stalled.C:
			f.Log.Warn("giving up a snapshot, because no part of it has arrived for too long", "height", o.GetHeight(),
				"waited", f.patience, "has", d.next, "parts", len(d.hashes))
			f.patience = min(2*f.patience, lastPatience)
			return ErrUnavailable
		case m := <-f.inbox:
			if !d.take(m) {
				continue
			}
			for ; d.arrived[d.next] != nil; d.next++ {
				if err := use(d.next, d.arrived[d.next]); err != nil {
					return err
				}
				delete(d.arrived, d.next)
			}
			stalled.Reset(f.patience)
		}
	}
	return nil
}

func (d *download) addSource(key order.NodeKey) {
	d.sources = append(d.sources, &source{key: key, silence: firstSilence})
}

func (d *download) source(key order.NodeKey) *source {
	if i := slices.IndexFunc(d.sources, func(s *source) bool { return s.key == key }); i >= 0 {
		return d.sources[i]
	}
	return nil
}

func (d *download) lacks(index uint32) bool { return index >= d.next && d.arrived[index] == nil }

// employ asks a source for new parts, or if there are none and it is idle, for the first one that is still missing.
func (d *download) employ(s *source) {
	end := min(uint32(len(d.hashes)), d.next+partsAhead)
	for ; len(s.owes) < min(1+s.delivered, partsPerSource) && d.asked < end; d.asked++ {
		d.request(s, d.asked)
	}
	if len(s.owes) == 0 {
		d.request(s, d.next)
	}
}

func (d *download) request(s *source, index uint32) {
	if len(s.owes) == 0 {
		s.heardAt = time.Now()
	}
	s.owes = append(s.owes, index)
	d.send(s.key, &nodepb.Transfer{Step: &nodepb.Transfer_Fetch{Fetch: &nodepb.Part{Height: d.GetHeight(), Index: index}}})
}

// renew keeps the pins, looks for more sources, and forgets the requests that a broken link may have lost.
func (d *download) renew() {
	for _, seat := range d.seats() {
		if d.source(seat) == nil {
			d.send(seat, pinOf(d.GetHeight(), d.GetSince()))
		}
	}
	for _, s := range d.sources {
		d.send(s.key, listOf(d.GetSince()))
		if time.Since(s.heardAt) > s.silence {
			s.owes, s.delivered, s.silence = nil, 0, 2*s.silence
		}
	}
}

// take reports whether a message has brought a part that was missing.
func (d *download) take(m message) bool {
	s, index := d.source(m.from), m.GetPart().GetIndex()
	if s == nil && bytes.Equal(m.GetVouch().GetManifest(), d.encoded) {
		d.addSource(m.from)
	}
	if s == nil || m.GetPart().GetHeight() != d.GetHeight() || index >= d.asked {
		return false
	}
	part := expand(m.GetPart().GetData())
	if !bytes.Equal(hashPart(part), d.hashes[index]) {
		return false
	}
	s.owes = slices.DeleteFunc(s.owes, func(owed uint32) bool { return owed == index })
	s.delivered, s.heardAt = s.delivered+1, time.Now()
	if !d.lacks(index) {
		return false
	}
	d.arrived[index] = part
	return true
}
