package receipt

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

// ErrUnanchored is the cause when a receipt is well signed, but was saved before a handover that the Trust has seen. The
// validators that retired then could have signed it since, so it needs its anchor, which client.Client.Renew fetches.
// One whose anchor a cut has outdated needs a new one.
var ErrUnanchored = anchor.ErrMissing

// certificatesTogether is how many certificates are checked as one batch.
const certificatesTogether = 256

// A certified leaf may have any number of small parts, such as the empty values of an answer.
var leafOptions = untrusted.Options{SmallParts: limits.APIReplyBytes}

// Statement is a leaf whose certificate and proof have been checked. Only a Trust makes one.
type Statement struct {
	*wire.Leaf
	proof *wire.Proof
	block *block
}

// block is shared by the statements of one excerpt.
type block struct {
	header      *wire.Header
	certificate *wire.Certificate
	validators  *wire.ValidatorSet
	// The handovers lead to the block's epoch. If there is an anchor, it has been checked against one more.
	handovers []*wire.Certificate
	anchor    []byte
	// path gives a leaf's own path, if the excerpt had a shared one.
	path func(index uint32) []byte
}

// Header returns the header of the block that made the statement.
func (s Statement) Header() *wire.Header { return s.block.header }

// Index returns the statement's place in its block.
func (s Statement) Index() uint32 { return s.proof.Index }

// SignedBy returns the names of the validators that signed the block.
func (s Statement) SignedBy() []string {
	var names []string
	for _, seat := range certify.Seats(s.block.certificate.Signers) {
		names = append(names, s.block.validators.Validators[seat].Name)
	}
	return names
}

// Receipt returns the evidence for the statement, for anyone who has the genesis.
func (s Statement) Receipt() *wire.Receipt {
	proof := s.proof
	if s.block.path != nil {
		proof = &wire.Proof{Leaf: proof.Leaf, Salt: proof.Salt, Index: proof.Index, Path: s.block.path(proof.Index)}
	}
	return &wire.Receipt{
		Version:     limits.Version,
		Ledger:      s.block.header.Ledger,
		Handovers:   s.block.handovers,
		Certificate: s.block.certificate,
		Proof:       proof,
		Anchor:      s.block.anchor,
	}
}

// Verify returns what a receipt proves.
func (t *Trust) Verify(receipt *wire.Receipt) (Statement, error) {
	if err := checkVersion("receipt", receipt); err != nil {
		return Statement{}, err
	}
	excerpt := &wire.Excerpt{
		Handovers: receipt.Handovers, Certificate: receipt.Certificate, Proofs: []*wire.Proof{receipt.Proof}, Anchor: receipt.Anchor,
	}
	statements, err := t.Open(receipt.Ledger, excerpt)
	if unaccepted, ok := errors.AsType[*UnacceptedError](err); ok {
		// A receipt that was renewed after a cut carries it, and may be good without it.
		if statements, err = t.openStatements(receipt.Ledger, excerpt); err != nil && !errors.Is(err, anchor.ErrFalse) {
			err = unaccepted
		}
	}
	if errors.Is(err, ErrUnanchored) {
		return Statement{}, fmt.Errorf("%w, so validators that have retired could have signed it since: "+
			"fetch its anchor with `calltree renew` or the client's Renew, or else trust the genesis alone", err)
	}
	if err != nil {
		return Statement{}, err
	}
	return statements[0], nil
}

// OpenAll is Open for a run of excerpts, whose certificates cost much less when they are checked together.
func (t *Trust) OpenAll(ledger string, excerpts []*wire.Excerpt) (statements []Statement, err error) {
	for run := range slices.Chunk(excerpts, certificatesTogether) {
		if len(run) > 1 {
			t.verifier.Certificates(t.claims(ledger, run)) // The verifier remembers its verdicts.
		}
		for _, excerpt := range run {
			opened, err := t.Open(ledger, excerpt)
			if err != nil {
				return nil, err
			}
			statements = append(statements, opened...)
		}
	}
	return statements, nil
}

// claims returns those of some excerpts' certificates that are of known epochs.
func (t *Trust) claims(ledger string, excerpts []*wire.Excerpt) (claims []certify.Claim) {
	known, err := t.lineage(ledger)
	if err != nil {
		return nil
	}
	for _, excerpt := range excerpts {
		header, err := certify.ParseHeader(t.consortium, ledger, excerpt.GetCertificate().GetHeader())
		if n := header.GetEpoch() - known.sets[0].Epoch; err == nil && n < uint64(len(known.sets)) {
			claims = append(claims, certify.Claim{Set: known.sets[n], Certificate: excerpt.Certificate})
		}
	}
	return claims
}

// Open checks an excerpt of one of a ledger's blocks, and returns one statement for each proof.
func (t *Trust) Open(ledger string, excerpt *wire.Excerpt) ([]Statement, error) {
	if err := t.Follow(ledger, excerpt.GetHandovers()); err != nil {
		return nil, err
	}
	return t.openStatements(ledger, excerpt)
}

func (t *Trust) openStatements(ledger string, excerpt *wire.Excerpt) ([]Statement, error) {
	certified, err := t.openBlock(ledger, excerpt)
	if err != nil {
		return nil, err
	}
	statements := make([]Statement, len(excerpt.Proofs))
	for i, proof := range excerpt.Proofs {
		statements[i] = Statement{Leaf: new(wire.Leaf), proof: proof, block: certified}
		if err := leafOptions.UnmarshalExact(proof.Leaf, statements[i].Leaf); err != nil {
			return nil, fmt.Errorf("the statement is malformed: %w", err)
		}
		reason.Explain(statements[i].Leaf)
	}
	return statements, nil
}

// OpenHeader is Open for the header of an excerpt's block, which needs no proofs.
func (t *Trust) OpenHeader(ledger string, excerpt *wire.Excerpt) (*wire.Header, error) {
	if err := t.Follow(ledger, excerpt.GetHandovers()); err != nil {
		return nil, err
	}
	certified, err := t.openBlock(ledger, excerpt)
	if err != nil {
		return nil, err
	}
	return certified.header, nil
}

// openBlock checks the anchor last, so that ErrUnanchored means that nothing else is wrong.
func (t *Trust) openBlock(ledger string, excerpt *wire.Excerpt) (*block, error) {
	certificate, path := excerpt.GetCertificate(), excerpt.GetAnchor()
	known, err := t.lineage(ledger)
	if err != nil {
		return nil, err
	}
	header, err := certify.ParseHeader(t.consortium, ledger, certificate.GetHeader())
	if err != nil {
		return nil, err
	}
	shown := anchor.Header{Header: header, Encoded: certificate.Header}
	if known.offer != nil {
		if err := known.offer.lost(shown); err != nil {
			return nil, err
		}
	}
	first, last := known.sets[0].Epoch, known.newest().Epoch
	if header.Epoch < first || header.Epoch > last && known.lost(shown) == nil {
		return nil, fmt.Errorf("the block is from epoch %d of %s, and only %d to %d are known", header.Epoch, ledger, first, last)
	}
	if err := known.checkCuts(shown); err != nil {
		return nil, err
	}
	n := int(header.Epoch - first)
	opened := &block{header: header, certificate: certificate, validators: known.sets[n], handovers: known.handovers[:n:n]}
	end, through := known.end(n)
	byCut := end.GetCut() != nil && (bytes.Equal(end.Encoded, shown.Encoded) || certify.Covers(end.Header, shown.Encoded))
	if byCut {
		opened.certificate, opened.handovers = &wire.Certificate{Header: certificate.Header}, through
	} else if _, err := certify.Open(t.verifier, t.consortium, known.sets[n], certificate); err != nil {
		if !anchor.Unlisted(end, shown, path) {
			return nil, err
		}
		opened.certificate = &wire.Certificate{Header: certificate.Header}
	}
	var proved bool
	if excerpt.Shared != nil {
		opened.path, proved = merkle.VerifyShared(header.LeafRoot, excerpt.Proofs, excerpt.Shared)
	} else {
		proved = !slices.ContainsFunc(excerpt.Proofs, func(proof *wire.Proof) bool { return !merkle.Verify(header.LeafRoot, proof) })
	}
	if !proved {
		return nil, errors.New("the statement is not in the certified block")
	}
	if byCut || header.Epoch == last {
		return opened, nil
	}
	if known.offer != nil && len(path) > 0 && anchor.Check(end, shown, path) != nil {
		// The handover was lost, so only the cut vouches for this epoch.
		return nil, t.unaccepted(ledger, anchor.ErrFalse)
	}
	if err = anchor.Check(end, shown, path); err != nil && header.Cuts < known.cuts() {
		// The anchor may lead to an end of the epoch that a cut has replaced, so it is as good as none.
		path, err = nil, anchor.Check(end, shown, nil)
	}
	if err != nil {
		return nil, err
	}
	if len(path) > 0 {
		opened.handovers, opened.anchor = through, path
	}
	return opened, nil
}
