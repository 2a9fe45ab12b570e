// Package notary turns the headers that a validator computes into certificates.
//
// Each validator sends its share of each header to all the others, and each joins five shares for itself. One that
// waits too long asks again, and is answered with certificates where they exist and with shares where they do not. That
// one request covers lost messages, a validator that replays old blocks, and a whole ledger that restarts.
package notary

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

const (
	// Window is how many heights, from the oldest without a certificate, are worked on.
	Window = 128

	shareBytes         = 16 << 10
	noticeBytes        = 256 << 10
	recentCertificates = 1024
	// askAfter doubles with each question, up to askEvery.
	askAfter = 120 * time.Millisecond
	askEvery = time.Second
	// With this many headers waiting, the validator is replaying blocks whose shares were sent long ago.
	replayBacklog = 12
	giveUpAfter   = 3 * time.Second
	// answerEvery is how often one peer is answered, since an answer is thousands of times the size of its question.
	answerEvery = 20 * time.Millisecond
)

var (
	// ErrDiverged means that this validator computed another header than its ledger did.
	ErrDiverged = errors.New("this validator's state differs from the certified state")
	// ErrGone means that the others no longer keep a certificate that this validator needs.
	ErrGone = errors.New("the missing certificates have been pruned")
)

// Config sets up a Notary.
type Config struct {
	Consortium []byte
	Self       order.NodeKey
	Keys       certify.Keys
	Verifier   *certify.Verifier
	Network    order.Network
	// Height is the last block that needs no certificate.
	Height uint64
	// Audience returns everyone who follows the ledger now, with or without a seat.
	Audience func() []order.NodeKey
	// Archived returns up to count consecutive certificates from a height on, or none.
	Archived func(from uint64, count int) []*wire.Certificate
}

// Notary certifies one validator's headers. Sign and Await may each be called by one goroutine, and Receive by any.
type Notary struct {
	Config
	ready chan struct{}
	asked uint64       // the highest height that the last question covered
	split atomic.Value // a string

	mu sync.Mutex
	// Heights up to certified are done, and those up to signed have a header.
	certified, signed uint64
	rounds            map[uint64]*round
	recent            [recentCertificates]*wire.Certificate
	answeredAt        map[order.NodeKey]time.Time
}

// round is one height. Shares may arrive before the header is known.
type round struct {
	set    *wire.ValidatorSet
	header []byte
	own    *nodepb.Share
	shares map[order.NodeKey]*nodepb.Share
}

// New returns a Notary that has signed nothing.
func New(config Config) *Notary {
	return &Notary{
		Config:     config,
		ready:      make(chan struct{}, 1),
		certified:  config.Height,
		signed:     config.Height,
		rounds:     map[uint64]*round{},
		answeredAt: map[order.NodeKey]time.Time{},
	}
}

// Sign takes the next header, which the given set is to certify, and sends out a share if this validator is in it.
func (n *Notary) Sign(height uint64, header []byte, set *wire.ValidatorSet) error {
	var own *nodepb.Share
	if set.Seat(n.Self[:]) >= 0 {
		signature, err := n.Keys.Sign(set.GetScheme(), header)
		if err != nil {
			return fmt.Errorf("signing header %d: %w", height, err)
		}
		digest := certify.HeaderDigest(header)
		own = &nodepb.Share{Height: height, Digest: digest[:], Signature: signature}
		n.broadcast(&nodepb.Notice{Shares: []*nodepb.Share{own}})
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	r := n.round(height)
	r.set, r.header, r.own = set, header, own
	if own != nil {
		r.shares[n.Self] = own
	}
	n.signed = height
	return nil
}

// Await returns the certificate of the oldest header that Sign has taken and Await has not returned.
func (n *Notary) Await(ctx context.Context) (*wire.Certificate, error) {
	n.mu.Lock()
	height := n.certified + 1
	r, backlog := n.rounds[height], n.signed-n.certified
	n.mu.Unlock()

	tally := newTally(n.Config, height, r)
	began, patience := time.Now(), askAfter
	timer := time.NewTimer(patience)
	defer timer.Stop()
	defer n.split.Store("")
	for {
		n.mu.Lock()
		shares := maps.Clone(r.shares)
		n.mu.Unlock()
		certificate, err := tally.count(shares)
		if err != nil {
			return nil, err
		}
		if certificate != nil {
			n.finish(height, certificate)
			return certificate, nil
		}
		if backlog >= replayBacklog && height > n.asked {
			n.ask(height)
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-n.ready:
		case <-timer.C:
			if tally.gone > limits.Faulty && time.Since(began) >= giveUpAfter {
				return nil, ErrGone
			}
			if patience == askEvery {
				n.split.Store(tally.split(shares))
			}
			n.ask(height)
			patience = min(2*patience, askEvery)
			timer.Reset(patience)
		}
	}
}

// Split says which seats have signed what, while a certificate is overdue and they differ. Otherwise it returns "".
func (n *Notary) Split() string {
	split, _ := n.split.Load().(string)
	return split
}

func (n *Notary) ask(height uint64) {
	n.asked = height + Window - 1
	n.broadcast(&nodepb.Notice{Wanted: height})
}

func (n *Notary) finish(height uint64, certificate *wire.Certificate) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.rounds, height)
	n.certified = height
	n.recent[height%recentCertificates] = certificate
}

// Receive takes a message from a validator of this ledger, which may be lying.
func (n *Notary) Receive(from order.NodeKey, message []byte) {
	var notice nodepb.Notice
	if len(message) > noticeBytes || untrusted.Unmarshal(message, &notice) != nil {
		return
	}
	for _, share := range notice.GetShares() {
		if proto.Size(share) <= shareBytes {
			n.keep(from, share)
		}
	}
	if wanted := notice.GetWanted(); wanted > 0 && n.mayAnswer(from) {
		for shares := range slices.Chunk(n.answer(wanted), noticeBytes/shareBytes-1) {
			n.Network.Send(from, encode(&nodepb.Notice{Shares: shares}))
		}
	}
}

func (n *Notary) keep(from order.NodeKey, share *nodepb.Share) {
	n.mu.Lock()
	defer n.mu.Unlock()
	height := share.GetHeight()
	if height <= n.certified || height > n.certified+Window {
		return
	}
	r := n.round(height)
	r.shares[from] = share
	if height == n.certified+1 && (len(r.shares) >= limits.Quorum || share.GetSignature() == nil) {
		select {
		case n.ready <- struct{}{}:
		default:
		}
	}
}

func (n *Notary) round(height uint64) *round {
	if n.rounds[height] == nil {
		n.rounds[height] = &round{shares: make(map[order.NodeKey]*nodepb.Share, limits.Seats)}
	}
	return n.rounds[height]
}

func (n *Notary) mayAnswer(peer order.NodeKey) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if time.Since(n.answeredAt[peer]) < answerEvery {
		return false
	}
	n.answeredAt[peer] = time.Now()
	return true
}

func (n *Notary) answer(from uint64) (shares []*nodepb.Share) {
	n.mu.Lock()
	inMemory := n.Height + 1
	if n.certified >= recentCertificates {
		inMemory = max(inMemory, n.certified-recentCertificates+1)
	}
	for height := max(from, inMemory); height <= n.signed && height-from < Window; height++ {
		if height <= n.certified {
			shares = append(shares, &nodepb.Share{Height: height, Certificate: n.recent[height%recentCertificates]})
		} else if own := n.rounds[height].own; own != nil {
			shares = append(shares, own)
		}
	}
	n.mu.Unlock()

	if from < inMemory {
		certificates := n.Archived(from, int(min(inMemory-from, Window)))
		for i, certificate := range certificates {
			shares = append(shares, &nodepb.Share{Height: from + uint64(i), Certificate: certificate})
		}
		if len(certificates) == 0 {
			shares = append(shares, &nodepb.Share{Height: from, Gone: true})
		}
	}
	return shares
}

func (n *Notary) broadcast(notice *nodepb.Notice) {
	message := encode(notice)
	for _, to := range n.Audience() {
		n.Network.Send(to, message)
	}
}

func encode(notice *nodepb.Notice) []byte {
	message, _ := proto.Marshal(notice) // It has no strings, which alone can make this fail.
	return message
}
