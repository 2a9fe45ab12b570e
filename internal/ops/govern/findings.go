package govern

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/internal/protocol/fate"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// ErrNotInDoubt means that there is nothing to settle.
var ErrNotInDoubt = errors.New("no such tree is in doubt")

// Inquiry is a question about a tree that is in doubt on one ledger.
type Inquiry struct {
	watch.Tree
	Ledger string
	// Known are the ledgers to ask in any case. Without are not asked, though a ledger in the tree names them.
	Known, Without []string
	// Epochs has the epoch of each peer as the ledger knows it, so that no handover is carried in vain.
	Epochs map[string]uint64
	// Ask returns what a ledger, as a whole, says of the tree, with its certified statement if it has given one.
	Ask func(ledger string, question *wire.FateRequest) (*wire.FateResponse, error)
}

// witnessTime is how long an inquiry waits for a step that has only just been enacted to be acknowledged.
const witnessTime = 5 * time.Second

// NewInquiry asks over the network, and asks every ledger that the client knows.
func NewInquiry(ctx context.Context, c *client.Client, ledger string, tree watch.Tree) Inquiry {
	c.Refresh(ctx)
	ask := func(asked string, question *wire.FateRequest) (*wire.FateResponse, error) {
		if c.Trust().Validators(asked) == nil {
			return nil, fmt.Errorf("this folder does not know the ledger %.80q: put its genesis in %s/", asked, config.LedgersFolder)
		}
		for until := time.Now().Add(witnessTime); ; time.Sleep(witnessTime / 25) {
			word, err := watch.Fate(ctx, c, asked, question, tree.Serial)
			awaited := len(word.GetWitnesses()) == 0 && len(word.GetAwaited()) > 0
			if slices.Contains(word.GetAwaited(), ledger) {
				awaited = word.Statement == nil
			}
			if !awaited || asked == ledger || time.Now().After(until) {
				return word, err
			}
		}
	}
	return Inquiry{Tree: tree, Ledger: ledger, Known: c.Trust().Ledgers(), Ask: ask}
}

// Findings are what the ledgers know of the tree.
type Findings struct {
	fate.Facts
	Serial uint64
	Epochs map[string]uint64
	// Silence has why each ledger that was not heard gave no answer that can be trusted.
	Silence []error
	// Receipt is a checked one of the commit, if one was given.
	Receipt *wire.Receipt

	ask func(ledger string, question *wire.FateRequest) (*wire.FateResponse, error)
	// words are the answers of the other ledgers and of the root.
	words map[string]*wire.FateResponse
	// voucher is one that the ledger has found sound, if it needs one.
	voucher []byte
}

// Investigate asks the ledger, the root, and every ledger that either the inquiry or a ledger in the tree names.
func (q Inquiry) Investigate() (*Findings, error) {
	f := &Findings{
		Facts:  fate.Facts{Ledger: q.Ledger, Root: q.Root, Also: q.Known, Without: q.Without},
		Serial: q.Serial, Epochs: q.Epochs, ask: q.Ask, words: map[string]*wire.FateResponse{},
	}
	here, err := f.askHere(&wire.FateRequest{})
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(q.Without, func(ledger string) bool { return slices.Contains(here.Peers, ledger) }); i >= 0 {
		return nil, fmt.Errorf("%s has registered %s, and must expel it to go on without it", q.Ledger, q.Without[i])
	}
	f.Hear(q.Ledger, here)
	var asked []string
	for next := append(f.Unheard(), q.Root); len(next) > 0; {
		asked = append(asked, next...)
		f.askAll(next)
		next = slices.DeleteFunc(f.Unheard(), func(ledger string) bool { return slices.Contains(asked, ledger) })
	}
	if err := f.seekProof(); err != nil {
		return nil, err
	}
	if here.ChecksEvidence {
		unsigned := func(ledger string) bool { return f.words[ledger].Statement == nil }
		f.Kept = slices.DeleteFunc(slices.Sorted(maps.Keys(f.words)), unsigned)
	}
	return f, nil
}

// askHere fails if the tree is not in doubt. The root's decision may end it at any moment.
func (f *Findings) askHere(question *wire.FateRequest) (*wire.FateResponse, error) {
	question.Root = f.Root
	here, err := f.ask(f.Ledger, question)
	if err == nil && (here.Fate != wire.Fate_FATE_IN_DOUBT || here.StartedMs == 0) {
		err = ErrNotInDoubt
	}
	return here, err
}

func (f *Findings) askAll(ledgers []string) {
	words, errs := make([]*wire.FateResponse, len(ledgers)), make([]error, len(ledgers))
	var asking sync.WaitGroup
	for i, ledger := range ledgers {
		question := fate.Question(ledger, f.Root, f.Serial, f.Here.LeaseEnd)
		question.Signed = f.Here.ChecksEvidence
		asking.Go(func() { words[i], errs[i] = f.ask(ledger, question) })
	}
	asking.Wait()
	for i, ledger := range ledgers {
		switch {
		case errs[i] == nil:
			f.words[ledger] = words[i]
			f.Hear(ledger, words[i])
		case ledger != f.Root:
			f.Silence = append(f.Silence, errs[i])
		}
	}
}

// seekProof looks for the best proof among the ledgers that say that they have the root's commit.
func (f *Findings) seekProof() error {
	err := f.consider(f.Here.CommitProof, true)
	for _, ledger := range slices.Sorted(maps.Keys(f.words)) {
		if word := f.words[ledger]; err == nil && fate.ShowsCommit(word) {
			err = cmp.Or(f.seekVoucher(ledger), f.consider(word.CommitProof, ledger == f.Root && word.Statement != nil))
		}
	}
	return err
}

// seekVoucher asks a participant for the root's certificate of the commit, and has the ledger judge that.
func (f *Findings) seekVoucher(ledger string) error {
	if !f.Here.DemandsCertificate || f.voucher != nil || ledger == f.Root {
		return nil
	}
	question := fate.Question(ledger, f.Root, f.Serial, f.Here.LeaseEnd)
	question.Signed, question.WantsVoucher = false, true
	word, _ := f.ask(ledger, question) // One that does not answer must not stop the others from being asked.
	if len(word.GetVoucher()) == 0 || len(word.Voucher) > limits.VoucherBytes {
		return nil
	}
	judged, err := f.askHere(&wire.FateRequest{Voucher: word.Voucher})
	if err == nil && len(judged.VouchedProof) > 0 {
		f.Proof, f.Certified, f.voucher = judged.VouchedProof, true, word.Voucher
	}
	return err
}

// Consider has the ledger judge a proof that came with a receipt of the root's commit.
func (f *Findings) Consider(proof []byte) error { return f.consider(proof, true) }

func (f *Findings) consider(proof []byte, certified bool) error {
	if f.Certified || f.Proof != nil && !certified || !slices.Contains(request.LedgersOfProof(proof), f.Ledger) {
		return nil
	}
	judged, err := f.askHere(&wire.FateRequest{CommitProof: proof})
	if err == nil && judged.Proved {
		f.Proof, f.Certified = proof, certified
	}
	return err
}
