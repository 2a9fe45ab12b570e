package mirror

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"slices"
)

// What the sieve holds is saved in bundles, each of which is a row that is written once. When anything in a bundle is let through
// or altered, the row is deleted and the rest is packed again. So what waits costs nothing, however long it waits, and whatever
// stops waiting costs at most one bundle. A row for each part would double the rows that a busy mirror writes.

// bundleBytes is about the most that a bundle of several things has.
const bundleBytes = 32 << 10

type bundle struct {
	number int64
	// size is how many things it was made with, and found how many the sieve still has as they were.
	size, found int
}

// place is the bundle that has something as it is now, if any has.
type place struct{ in *bundle }

func (p *place) alter() { p.in = nil }

// contents are those of one bundle. They are of one kind, since figures change far more often than parts.
type contents struct {
	Ledger   string
	Parts    []*part
	Sendings []*sending
	Figures  map[string]*figure
}

// packed is a bundle as it is stored.
type packed struct {
	Number  int64
	Content []byte
}

// packer makes the bundles of one transaction.
type packer struct {
	*sieve
	open    contents
	bytes   int
	added   []packed
	failure error
}

// eachPlace shows that of everything that is held.
func (c *contents) eachPlace(show func(*place)) {
	for _, p := range c.Parts {
		show(&p.place)
	}
	for _, sent := range c.Sendings {
		show(&sent.place)
	}
	for _, f := range c.Figures {
		show(&f.place)
	}
}

func (l *lane) contents() *contents {
	all := &contents{Parts: l.Held, Sendings: make([]*sending, len(l.Sendings)), Figures: l.figures}
	for i := range l.Sendings {
		all.Sendings[i] = &l.Sendings[i]
	}
	return all
}

// pack returns what must be saved, given that what it returned the last time has been.
func (s *sieve) pack() (progress []byte, added []packed, dropped []int64, _ error) {
	held := map[string]*contents{}
	for _, b := range s.bundles {
		b.found = 0
	}
	for name, l := range s.Lanes {
		held[name] = l.contents()
		held[name].eachPlace(func(p *place) {
			if p.in != nil {
				p.in.found++
			}
		})
	}
	s.bundles = slices.DeleteFunc(s.bundles, func(b *bundle) bool {
		if b.found < b.size {
			dropped = append(dropped, b.number)
		}
		return b.found < b.size
	})
	k, rest := &packer{sieve: s}, map[string]*lane{}
	for name, l := range s.Lanes {
		k.packLoose(name, held[name])
		bare := *l
		bare.Held, bare.Sendings = nil, nil
		rest[name] = &bare
	}
	progress, err := encode(&sieve{Lanes: rest, Begun: s.Begun, Packed: s.Packed, Bundles: int64(len(s.bundles))})
	return progress, k.added, dropped, cmp.Or(k.failure, err)
}

func (k *packer) packLoose(ledger string, held *contents) {
	k.open.Ledger = ledger
	for _, p := range held.Parts {
		if p.isLoose() {
			k.makeRoom(p.bytes())
			k.open.Parts = append(k.open.Parts, p)
		}
	}
	k.close()
	for _, sent := range held.Sendings {
		if sent.isLoose() {
			k.makeRoom(rowBytes * len(sent.Batches))
			k.open.Sendings = append(k.open.Sendings, sent)
		}
	}
	k.close()
	for key, f := range held.Figures {
		if f.isLoose() {
			k.makeRoom(rowBytes + len(key))
			put(&k.open.Figures, key, f)
		}
	}
	k.close()
}

func (p *place) isLoose() bool { return p.in == nil || p.in.found < p.in.size }

func (k *packer) makeRoom(bytes int) {
	if k.bytes+bytes > bundleBytes {
		k.close()
	}
	k.bytes += bytes
}

func (k *packer) close() {
	if k.bytes == 0 {
		return
	}
	k.Packed++
	k.enter(k.Packed, &k.open)
	content, err := encode(&k.open)
	k.added, k.failure = append(k.added, packed{k.Packed, content}), cmp.Or(k.failure, err)
	k.open, k.bytes = contents{Ledger: k.open.Ledger}, 0
}

func (s *sieve) enter(number int64, c *contents) {
	b := &bundle{number: number}
	c.eachPlace(func(p *place) { p.in, b.size, b.found = b, b.size+1, b.found+1 })
	s.bundles = append(s.bundles, b)
}

func encode(value any) ([]byte, error) {
	var encoded bytes.Buffer
	err := gob.NewEncoder(&encoded).Encode(value)
	return encoded.Bytes(), err
}

func decode(encoded []byte, value any) error {
	return gob.NewDecoder(bytes.NewReader(encoded)).Decode(value)
}

// unpack returns the sieve that was saved, if any was. It empties the bundles as it goes.
func unpack(progress []byte, bundles []packed) (*sieve, error) {
	s := &sieve{Lanes: map[string]*lane{}}
	if progress == nil {
		return s, nil
	}
	if err := cmp.Or(decode(progress, s), s.unpackReleased(progress)); err != nil {
		return nil, err
	}
	if int64(len(bundles)) != s.Bundles {
		return nil, fmt.Errorf("%d rows of what is held were saved, and %d are there", s.Bundles, len(bundles))
	}
	for i, b := range bundles {
		var c contents
		if err := decode(b.Content, &c); err != nil || s.Lanes[c.Ledger] == nil {
			return nil, cmp.Or(err, errors.New("something is held of a ledger that has not been read"))
		}
		s.enter(b.Number, &c)
		s.Lanes[c.Ledger].restore(&c)
		bundles[i].Content = nil
	}
	for _, l := range s.Lanes {
		slices.SortFunc(l.Held, func(a, b *part) int { return cmp.Compare(a.Number, b.Number) })
		slices.SortFunc(l.Sendings, func(a, b sending) int { return cmp.Compare(a.Height, b.Height) })
		l.measure()
	}
	return s, nil
}

func (l *lane) restore(c *contents) {
	l.Held = append(l.Held, c.Parts...)
	for _, sent := range c.Sendings {
		l.Sendings = append(l.Sendings, *sent)
	}
	for key, f := range c.Figures {
		put(&l.figures, key, f)
	}
}

// unpackReleased completes what is held in progress of the released layout. Any other holds nothing there.
func (s *sieve) unpackReleased(progress []byte) error {
	var released struct {
		Lanes map[string]*struct {
			Listed bool // A lane is decoded only if it has some field in common.
			Latest map[string]int64
		}
	}
	if err := decode(progress, &released); err != nil {
		return err
	}
	for name, l := range s.Lanes {
		for key, balance := range released.Lanes[name].Latest {
			put(&l.figures, key, &figure{Balance: balance})
		}
		for _, p := range l.Held {
			l.Taken++
			p.Number = l.Taken
		}
	}
	return nil
}
