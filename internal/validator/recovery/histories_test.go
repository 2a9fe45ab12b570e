package recovery

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// twins makes histories of one ledger, which the same keys sign.
type twins struct{ founders *certifytest.Committee }

func newTwins() twins { return twins{certifytest.New("a", wire.Scheme_SCHEME_ED25519)} }

// history has a block for each payload. A block's running digest goes by its payload alone.
func (w twins) history(payloads ...string) *certifytest.Chain {
	chain := certifytest.NewChain(make([]byte, sha256.Size), w.founders)
	chain.NamesCuts = true
	for _, payload := range payloads {
		chain.Append(blockOf(payload))
	}
	return chain
}

func blockOf(payload string) *wire.Header {
	digest := sha256.Sum256([]byte(payload))
	return &wire.Header{StateDigest: slices.Concat(digest[:], markOf([]byte(payload)))}
}

// rebuiltAs has the handovers of a history, and has executed its blocks from a height on.
func rebuiltAs(own *certifytest.Chain, from uint64) *Rebuilt {
	r := &Rebuilt{loose: map[uint64][]*wire.Certificate{}, trail: map[uint64]trace{}}
	r.lineage = lineage{
		consortium: make([]byte, sha256.Size), verifier: certify.NewVerifier(), sets: []*wire.ValidatorSet{own.Committees[0].Set},
	}
	for _, handover := range own.Handovers {
		r.lineage.extend(handover)
	}
	for _, certificate := range own.Certificates[from-1:] {
		header, _ := anchor.Decode(certificate.Header)
		r.trail[header.Height] = traceOf(header.Header)
	}
	return r
}

// standingOf compares a source that has all of one history with another that has been rebuilt from a height on.
func standingOf(t *testing.T, theirs, own *certifytest.Chain, from uint64) Standing {
	r := rebuiltAs(own, from)
	c := &Comparison{r: r, cuts: r.lineage.tree(theirs.Handovers, nil), last: uint64(len(own.Certificates))}
	last, _ := anchor.Decode(theirs.Certificates[len(theirs.Certificates)-1].Header)
	return c.place(t.Context(), placeOf(last), &Source{certificates: theirs.Certificates})
}

// cutAfter keeps all of a history.
func cutAfter(chain *certifytest.Chain, terms *wire.Cut) *certifytest.Chain {
	for _, handover := range chain.Handovers {
		if end, _ := anchor.Decode(handover.Header); end.Cut != nil {
			digest := certify.CutDigest(handover.Header)
			terms.Earlier = append(terms.Earlier, digest[:])
		}
	}
	after, _ := chain.Cut(uint64(len(chain.Certificates)), terms, chain.Committees[len(chain.Committees)-1].Rotate())
	return after
}

func TestABlockInThePlaceOfOneThatACutListsIsNotOfItsHistory(t *testing.T) {
	w := newTwins()
	kept := w.history("first", "kept")
	listed := certify.HeaderDigest(kept.Certificates[1].Header)
	own := cutAfter(kept, &wire.Cut{Uncertified: [][]byte{listed[:]}})
	for second, want := range map[string]Standing{"kept": Shared, "other": Spent} {
		if got := standingOf(t, w.history("first", second, "third"), own, 1); got != want {
			t.Errorf("a source whose second block is %q stands as %d, not %d", second, got, want)
		}
	}
}

func TestACutAloneShowsWhichBlocksItHasKept(t *testing.T) {
	w := newTwins()
	own := cutAfter(w.history("first", "kept"), &wire.Cut{})
	for second, want := range map[string]Standing{"kept": Shared, "other": Spent} {
		r, digest := rebuiltAs(own, 3), identity.Hash("calltree cut", blockOf("kept").StateDigest[:sha256.Size])
		r.lineage.ends[0].StateDigest = digest[:]
		c := &Comparison{r: r, cuts: r.lineage.tree(nil, nil), last: 3}
		if got := c.place(t.Context(), place{height: 2, digest: traceOf(blockOf(second)).digest}, nil); got != want {
			t.Errorf("a second block that is %q stands as %d, not %d", second, got, want)
		}
	}
}

func TestALongerHistoryThatHasHadAHandoverOfItsOwnIsAFork(t *testing.T) {
	w := newTwins()
	theirs := w.history("first")
	theirs.HandOver(blockOf("handover"), w.founders.Rotate())
	theirs.Append(blockOf("other"))
	theirs.Append(blockOf("later"))
	if got := standingOf(t, theirs, w.history("first", "second", "third"), 1); got != Forked {
		t.Error("it stands as", got)
	}
}

func TestOnlyAHistoryWithACutOfItsOwnHasAMereRival(t *testing.T) {
	w := newTwins()
	// Each history that is kept has changed a seat where the other was cut.
	moved := func(chain *certifytest.Chain) *certifytest.Chain {
		chain.HandOver(&wire.Header{}, chain.Committees[len(chain.Committees)-1].Rotate())
		return chain
	}
	once := func(state string) *certifytest.Chain {
		return cutAfter(w.history("first"), &wire.Cut{StateHash: []byte(state)})
	}
	twice := func(state string) *certifytest.Chain { return cutAfter(once(state), &wire.Cut{}) }
	for name, test := range map[string]struct {
		own, theirs *certifytest.Chain
		needsCut    bool
	}{
		"it has had no cut":            {moved(w.history("first")), once("a"), true},
		"both have had its latest cut": {moved(once("a")), twice("a"), true},
		"each has a cut of its own":    {moved(once("a")), once("b"), false},
		"the other has two of its own": {moved(once("a")), twice("b"), false},
	} {
		if got := standingOf(t, test.theirs, test.own, 1); !got.IsApart() || got.NeedsCut() != test.needsCut {
			t.Errorf("%s: the other stands as %d", name, got)
		}
	}
}

func TestALogsBlockGetsItsOwnCertificateWhicheverIsFoundFirst(t *testing.T) {
	w := newTwins()
	own, other := w.history("own"), w.history("other")
	r := rebuiltAs(own, 1)
	r.addLoose(other.Certificates...)
	if got, err := r.certificateOf(&nodepb.CertifiedBlock{Payload: []byte("own")}, 1); got != nil || err != nil {
		t.Errorf("it gets another block's certificate: %v", err)
	}
	r.addLoose(own.Certificates...)
	got, err := r.certificateOf(&nodepb.CertifiedBlock{Payload: []byte("own")}, 1)
	if !bytes.Equal(got.GetHeader(), own.Certificates[0].Header) {
		t.Errorf("it does not get its own certificate: %v", err)
	}
}
