package batch

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// The search runs against a model of what ledgers promise of ids: each belongs to a root and a submitter, and is used once. A cut
// forgets the latest, but for those whose deals a peer has applied. The ledgers' own searches check that they keep this promise.

var roots, members = []string{"a", "b", "c"}, []string{"x", "y", "z"}

// peer is the ledger on which deals pay. It is the root of no line.
const peer = "far"

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// certified has a statement of each root, since an outcome needs one. It stands for all of them.
var certified = sync.OnceValues(func() (*receipt.Trust, map[string]receipt.Statement) {
	committees, ledgers := map[string]*certifytest.Committee{}, []*wire.LedgerGenesis{}
	for _, root := range roots {
		committees[root] = certifytest.New(root, wire.Scheme_SCHEME_ED25519)
		ledgers = append(ledgers, &wire.LedgerGenesis{Validators: committees[root].Set, Engine: "simplex"})
	}
	founder := &wire.Member{Name: "x", PublicKey: must(identity.PublicKey(certifytest.Key("x")))}
	founding := must(genesis.Assemble("model", []*wire.Member{founder}, ledgers))
	trust, statements := must(receipt.FromGenesis(founding.Bytes)), map[string]receipt.Statement{}
	proof := &wire.Proof{Salt: make([]byte, 16), Leaf: must(proto.Marshal(&wire.Leaf{}))}
	leafRoot := merkle.New([][32]byte{merkle.LeafHash(proof.Salt, proof.Leaf)}).Root()
	digest := append(make([]byte, sha256.Size), limits.Format)
	for _, root := range roots {
		block := certifytest.NewChain(founding.ID, committees[root]).Append(&wire.Header{LeafRoot: leafRoot[:], StateDigest: digest})
		statements[root] = must(trust.Verify(&wire.Receipt{Version: limits.Version, Ledger: root, Certificate: block, Proof: proof}))
	}
	return trust, statements
})

// order is the arguments of a line.
type order struct {
	// Payment is the same in lines that are equal.
	Payment int  `json:"payment"`
	Deal    bool `json:"deal"`
}

type usedKey struct {
	owner
	id string
}

// used is what a root remembers of an id.
type used struct {
	call *Line
	// run is the one that decided it.
	run                            int
	committed, applied, old, split bool
}

type model struct {
	seed uint64
	mu   sync.Mutex
	ids  map[usedKey]*used
	run  int
	// down ledgers say nothing, and those that have removed the members turn every request down.
	down, removed map[string]bool
	// Of a hundred calls, so many never arrive, and so many more get no answer. That is what a killed run leaves.
	dropped, unanswered int
}

// draw gives a number below 100 that does not depend on the order in which the run's goroutines get here.
func (m *model) draw(what ...any) int {
	digest := sha256.Sum256(fmt.Append(nil, m.seed, m.run, what))
	return (int(digest[0])<<8 | int(digest[1])) % 100
}

func lineOf(call client.Call) *Line {
	line := &Line{ID: call.ID, Method: call.Method, Args: call.Args}
	for _, signer := range call.Signers {
		line.Signers = append(line.Signers, signer.Name)
	}
	return line
}

func orderOf(line *Line) (o order) {
	must(0, json.Unmarshal(line.Args, &o))
	return o
}

// Booked has nothing to wait for, since no ledger has a port.
func (*model) Booked(context.Context, client.Signer, *client.Outcome) error { return nil }

func (m *model) Trust() *receipt.Trust {
	trust, _ := certified()
	return trust
}

func stated(root string, outcome *wire.Outcome) *client.Outcome {
	_, statements := certified()
	return &client.Outcome{Outcome: outcome, Statement: statements[root]}
}

func (u *used) status() *wire.Outcome {
	outcome := &wire.Outcome{Id: u.call.ID, Signers: u.call.Signers, Status: wire.Status_STATUS_REJECTED, Brief: true}
	outcome.Repeated = true
	if u.committed {
		outcome.Status, outcome.Applied = wire.Status_STATUS_COMMITTED, u.applied && !u.split
	}
	if intent := u.call.intent(); u.split {
		outcome.DroppedBy = []string{u.call.Ledger()}
	} else if !u.old {
		outcome.Intent = intent[:]
	}
	return outcome
}

// isOf is true of any call by signers of a split deal, since its root has lost all else.
func (u *used) isOf(call *Line) bool {
	stranger := func(signer string) bool { return !slices.Contains(u.call.Signers, signer) }
	return u.call.intent() == call.intent() || u.split && !slices.ContainsFunc(call.Signers, stranger)
}

var errRemoved = &client.Error{Kind: client.ErrRejected, Code: "unauthorized"}

func (m *model) reach(ctx context.Context, ledger string) error {
	if m.down[ledger] {
		<-ctx.Done()
		return &client.Error{Kind: client.ErrUnknown, Code: client.CodePending}
	}
	if m.removed[ledger] {
		return errRemoved
	}
	return nil
}

func (m *model) Statuses(
	ctx context.Context, asker client.Signer, ledger, submitter string, ids ...string,
) ([]*client.Outcome, error) {
	if err := m.reach(ctx, ledger); err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	var outcomes []*client.Outcome
	for _, id := range ids {
		outcome := &wire.Outcome{Status: wire.Status_STATUS_UNKNOWN}
		if u := m.ids[usedKey{owner{ledger, submitter}, id}]; u != nil && slices.Contains(u.call.Signers, asker.Name) {
			outcome = u.status()
		}
		outcomes = append(outcomes, stated(ledger, outcome))
	}
	return outcomes, nil
}

func (m *model) Recall(ctx context.Context, call client.Call) (*client.Outcome, error) {
	line := lineOf(call)
	if err := m.reach(ctx, line.Ledger()); err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	outcome := &wire.Outcome{Status: wire.Status_STATUS_UNKNOWN}
	if u := m.ids[usedKey{line.owner(), line.ID}]; u != nil && u.isOf(line) {
		outcome = u.status()
	} else if u != nil {
		outcome.Standing = u.status()
	}
	return stated(line.Ledger(), outcome), nil
}

func (m *model) Go(call client.Call, tell client.Callbacks) {
	m.mu.Lock()
	defer m.mu.Unlock()
	line := lineOf(call)
	root, fate := line.Ledger(), m.draw("fate", line.owner(), line.ID)
	if m.down[root] || fate < m.dropped && !call.DryRun {
		return
	}
	if m.removed[root] {
		tell.Saved(nil, errRemoved)
		return
	}
	outcome := stated(root, &wire.Outcome{Status: wire.Status_STATUS_REHEARSED, ContractVersion: 1})
	if !call.DryRun {
		if outcome.Outcome = m.decide(line); fate < m.dropped+m.unanswered {
			return
		}
	}
	if tell.Saved(outcome, outcome.Err()); outcome.Err() == nil && (call.DryRun || outcome.Applied) {
		tell.Applied(outcome, nil)
	}
}

func (m *model) decide(line *Line) *wire.Outcome {
	key := usedKey{line.owner(), line.ID}
	u, repeated := m.ids[key]
	if !repeated {
		u = &used{call: line, run: m.run, committed: !IsMark(line.Method) && m.draw("funds", key) >= 5}
		u.applied, m.ids[key] = u.committed && (!orderOf(line).Deal || !m.down[peer]), u
	}
	if !u.isOf(line) {
		fault := &wire.Fault{Code: request.IDReused, Cause: string(reason.IDReused)}
		return &wire.Outcome{Status: wire.Status_STATUS_REJECTED, Fault: fault, Standing: u.status()}
	}
	outcome := u.status()
	outcome.Repeated = repeated
	return outcome
}

// cut loses what a root has decided since some run. Of that run it may keep the marks that began it, and some of the lines.
// It reports whether such a mark is among the lost.
func (m *model) cut(root string, run int, keepsPart bool) (lostMark bool) {
	maps.DeleteFunc(m.ids, func(key usedKey, u *used) bool {
		begins := IsMark(u.call.Method) && !strings.HasSuffix(key.id, markEnded)
		kept := u.run == run && keepsPart && (begins || !IsMark(u.call.Method) && m.draw("kept", key) < 50)
		if key.ledger != root || u.run < run || kept {
			return false
		}
		u.split, lostMark = u.applied && orderOf(u.call).Deal, lostMark || begins
		return !u.split
	})
	return lostMark
}

// payments returns the calls that have paid or will pay, by payment.
func (m *model) payments() map[int][]*used {
	paid := map[int][]*used{}
	for _, u := range m.ids {
		if u.committed {
			paid[orderOf(u.call).Payment] = append(paid[orderOf(u.call).Payment], u)
		}
	}
	return paid
}
