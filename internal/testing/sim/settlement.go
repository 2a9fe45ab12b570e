package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/internal/protocol/fate"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// RunSettlement simulates one tree of a healthy root that goes away, and may come back at any moment. Meanwhile each ledger's
// operators expel it, let it back, and propose whatever package govern allows them, on answers that may be long out of date.
// Their proposals are enacted in any order, under any number, and with no second look. Half of the seeds have forgers too.
// A quarter begin in format 4, on validators that cannot sign a statement, and switch one ledger at a time.
func RunSettlement(seed uint64) (Tally, error) {
	s := newSettling(seed)
	s.begin()
	for range s.IntN(800) {
		s.act()
	}
	s.finish()
	if promise, detail := s.judge(); detail != "" {
		return s.tally, &ViolationError{Seed: seed, Promise: promise, AtMs: s.nowMs - testbed.StartMs, Detail: detail}
	}
	return s.tally, nil
}

// The root has registered the latecomer, which others may never do, and no operator's folder knows it.
const settlingRoot, settlingLatecomer = "root", "b"

const settlingDeadlineMs = 20_000

var settlingFounders = []string{"a", "c", "d"}

type settling struct {
	*rand.Rand
	nowMs int64
	root  *testbed.Ledger
	// others are the ledgers besides the root.
	others []*testbed.Ledger
	// segments counts those that the tree has on each ledger.
	segments map[string]int
	serial   uint64
	leaseEnd int64
	// The root makes no blocks while it is away. Nothing passes between it and a ledger that is cut off.
	away bool
	cut  map[*testbed.Ledger]bool
	// answers are what the ledgers last told an operator, and proposals have been approved and not enacted.
	answers   map[string]*wire.FateResponse
	proposals []*wire.Proposal
	// overheard has every statement that forgers have kept, and askedEarly the first "closed" that each ledger gave them.
	forgers    bool
	overheard  map[string][]*wire.FateStatement
	askedEarly map[string]*wire.FateStatement
	receipt    *wire.Receipt
	// receiptUsed is set once a ledger has settled on the receipt. It has no voucher, so careful operators pass the receipt on.
	// In a seed that is upgrading there may be no voucher at all. There they go by a participant's word, with no receipt.
	receiptUsed, upgrading bool
	// believed tells of a forgery that was enacted, even if that did no harm.
	believed string
	// commit is the root's, and late is set if that came after a guess. dropped is set once the root has told of a split.
	commit                 *wire.Outcome
	guessed, late, dropped bool
	tally                  Tally
}

// relay is a contract that counts its runs. Its argument is routes such as "a>c d", which it follows one after another.
type relay struct{}

func (r relay) Method(string) contract.Handler { return r }
func (relay) MayRead(_, _ string) bool         { return false }
func (relay) Allows(contract.Host) bool        { return true }

func (relay) Run(host contract.Host, args []byte) []byte {
	host.Add("runs", 1)
	for route := range strings.FieldsSeq(string(args)) {
		next, rest, _ := strings.Cut(route, ">")
		host.Wait(host.Start(next+"/relay.run", []byte(rest)))
	}
	return []byte("{}")
}

func newSettling(seed uint64) *settling {
	config, format := testbed.Config{Members: members}, uint32(limits.Format)
	if seed%4 == 1 {
		format = limits.SharedFormat
	}
	for _, name := range slices.Concat([]string{settlingRoot, settlingLatecomer}, settlingFounders) {
		config.Ledgers = append(config.Ledgers, testbed.LedgerConfig{
			Name: name, Latecomer: name == settlingLatecomer, Format: format,
			State:     map[string][]byte{"relay/runs": []byte("0")},
			Contracts: []contract.Definition{{Name: "relay", Version: 1, Program: relay{}}},
		})
	}
	ledgers, err := testbed.New(config)
	must(err)
	return &settling{
		Rand: rand.New(rand.NewPCG(seed, 1)), nowMs: testbed.StartMs, root: ledgers[0], others: ledgers[1:],
		segments: map[string]int{}, cut: map[*testbed.Ledger]bool{}, answers: map[string]*wire.FateResponse{}, tally: Tally{},
		forgers: seed%2 == 0, overheard: map[string][]*wire.FateStatement{}, askedEarly: map[string]*wire.FateStatement{},
		upgrading: format != limits.Format,
	}
}

func isUnchecked(l *testbed.Ledger) bool { return !rule.SettlementsChecked.In(l.View().Format) }

func (s *settling) all() []*testbed.Ledger { return append(slices.Clone(s.others), s.root) }

func (s *settling) other() *testbed.Ledger { return s.others[s.IntN(len(s.others))] }

func (s *settling) named(name string) *testbed.Ledger {
	return s.others[slices.IndexFunc(s.others, func(l *testbed.Ledger) bool { return l.Name == name })]
}

// begin runs the tree up to some point around the root's decision, and takes the root away.
func (s *settling) begin() {
	latecomer, everywhere := s.others[0], true
	for _, l := range s.all()[1:] {
		if l == s.root || s.IntN(4) > 0 {
			s.register(l, latecomer)
		} else {
			everywhere = false
		}
	}
	if !s.upgrading {
		must(latecomer.TrustFounders(s.nowMs))
	}
	s.pass(limits.StallMs)
	s.deliverAll()
	var routes []string
	for range 1 + s.IntN(4) {
		route := []string{s.other().Name}
		if next := settlingFounders[s.IntN(len(settlingFounders))]; s.IntN(3) == 0 && route[0] != settlingLatecomer {
			route = append(route, next)
		}
		for _, name := range route {
			s.segments[name]++
		}
		routes = append(routes, strings.Join(route, ">"))
	}
	s.block(s.root, &wire.Payload{Calls: [][]byte{testbed.SignCall(&wire.Call{
		Method: settlingRoot + "/relay.run", Args: []byte(strings.Join(routes, " ")), Signers: members[:1], Id: "deal",
		ExpiresMs: s.nowMs + dayMs, DeadlineMs: uint32(1000 + s.IntN(settlingDeadlineMs-1000)),
	}, 1)}})
	s.serial = s.root.Holds("", settlingRoot)[0].Serial
	s.leaseEnd = s.leaseOfTree()
	for steps := s.IntN(300); steps > 0 && (s.commit == nil || s.IntN(4) > 0); steps-- {
		if s.forgers && s.IntN(10) == 0 {
			s.overhear(s.other())
		}
		s.deliverAny()
	}
	if !everywhere && !s.upgrading && s.commit != nil && s.segments[settlingLatecomer] > 0 {
		s.tally["commits on a latecomer that a founder has not registered"]++
	}
	s.away = true
	for _, l := range s.others {
		s.cut[l] = true
	}
}

func (s *settling) leaseOfTree() int64 {
	var saved ledgerpb.Saved
	must(proto.Unmarshal(s.root.Save(), &saved))
	return saved.Presences[0].Tree.LeaseEnd
}

func (s *settling) act() {
	switch l, roll := s.other(), s.IntN(100); {
	case roll < 1 && s.IntN(3) == 0:
		s.away = !s.away
	case roll < 2:
		s.cut[l] = !s.cut[l]
	case roll < 3:
		s.register(l, s.root)
	case roll < 20:
		s.expel(l)
	case roll < 23:
		must(l.Restart(l.Checkpoint()))
	case roll < 28:
		s.pass(s.IntN(5000))
	case roll < 40:
		delete(s.answers, s.all()[s.IntN(len(s.others)+1)].Name)
	case roll < 60:
		s.propose(l, fate.Choice{Commit: s.IntN(3) == 0, Guess: s.IntN(8) > 0}, s.IntN(40) == 0)
	case roll < 70 && len(s.proposals) > 0:
		s.enact(s.IntN(len(s.proposals)))
	case roll < 71 && isUnchecked(l) && s.IntN(2) == 0:
		must(l.Upgrade(s.nowMs))
	case roll < 74 && s.forgers:
		s.overhear(l)
		s.askEarly(l)
	case roll < 82 && s.forgers:
		s.forge(l)
	default:
		s.deliverAny()
	}
}

// finish has careful operators end whatever is left with the root away, and then brings the root back.
func (s *settling) finish() {
	s.away = true
	for _, l := range s.others {
		s.expel(l)
	}
	s.pass(settlingDeadlineMs + 2*limits.LeaseGraceMs)
	for _, l := range s.others[1:] { // A ledger can check the latecomer's statements only once it has registered it.
		s.register(l, s.others[0])
	}
	for range 2 * len(s.others) {
		for _, l := range s.others {
			s.exchange()
			clear(s.answers)
			commit := fate.Choice{Commit: true, Guess: s.upgrading && !isUnchecked(l)}
			if s.propose(l, commit, s.receiptUsed && !s.upgrading) || s.propose(l, fate.Choice{Guess: true}, false) {
				s.enact(len(s.proposals) - 1)
			}
		}
	}
	for _, l := range s.others {
		s.tally["holds that no settlement could end"] += len(l.Holds("", settlingRoot))
	}
	s.away = false
	clear(s.cut)
	for range 3 {
		s.pass(2000)
		s.deliverAll()
	}
}

func (s *settling) judge() (Promise, string) {
	var applied, aborted []string
	for _, l := range s.others {
		switch runs, want := l.State()["relay/runs"], s.segments[l.Name]; {
		case runs == "0" && want > 0:
			aborted = append(aborted, l.Name)
		case runs != fmt.Sprint(want):
			return Atomic, fmt.Sprintf("%s has applied %s of its %d segments", l.Name, runs, want)
		case want > 0:
			applied = append(applied, l.Name)
		}
	}
	split := s.commit != nil && len(aborted) > 0
	if split {
		s.tally["guesses that split a tree from its root"]++
	}
	switch {
	case len(applied) > 0 && len(aborted) > 0:
		return Settled, fmt.Sprintf("%v have applied the tree, and %v have aborted it", applied, aborted)
	case len(applied) > 0 && s.commit == nil, split && !s.guessed:
		return Atomic, fmt.Sprintf("%v have applied the tree with no guess, and the root's commit is %v", applied, s.commit)
	case s.believed != "":
		return Settled, s.believed
	case s.late:
		return Settled, "the root committed the tree after it had been settled"
	case split != s.dropped:
		return Settled, fmt.Sprintf("the tree is split: %t; the root's history says so: %t", split, s.dropped)
	case s.tally["holds that no settlement could end"] > 0:
		return Liveness, "holds are left that no settlement could end"
	}
	return "", ""
}

func (s *settling) block(l *testbed.Ledger, payload *wire.Payload) (enacted bool) {
	payload.Readings = l.Readings(s.nowMs)
	result, err := l.Execute(payload)
	must(err)
	for i, leaf := range result.Leaves {
		if outcome := leaf.GetOutcome(); outcome.GetStatus() == wire.Status_STATUS_COMMITTED {
			s.commit, s.late, s.receipt = proto.CloneOf(outcome), s.guessed, l.Receipt(i)
		}
		s.dropped = s.dropped || isSplit(leaf)
		enacted = enacted || leaf.GetAnswer() != nil && leaf.GetAnswer().Fault == nil
	}
	if l != s.root && l.View().Peers[settlingRoot].WaitsUntilMs != 0 {
		s.tally["blocks in which a fence held up a commit"]++
	}
	return enacted
}

func (s *settling) decree(l *testbed.Ledger, proposal *wire.Proposal) (enacted bool) {
	return s.block(l, &wire.Payload{Decrees: [][]byte{l.Decree(proposal)}})
}

func (s *settling) register(l, peer *testbed.Ledger) {
	s.decree(l, &wire.Proposal{Change: &wire.Proposal_Peer{Peer: peer.View().Validators}})
}

func (s *settling) expel(l *testbed.Ledger) {
	s.decree(l, &wire.Proposal{Change: &wire.Proposal_Expulsion{Expulsion: settlingRoot}})
}

// pass lets time pass in steps, since a ledger's active time does not leap.
func (s *settling) pass(ms int) {
	for range ms / limits.StallMs {
		s.nowMs += limits.StallMs
		for _, l := range s.all() {
			if l != s.root || !s.away {
				s.block(l, &wire.Payload{})
			}
		}
	}
}

// deliver may bring a ledger what the root certified before it went away.
func (s *settling) deliver(from, to *testbed.Ledger) {
	if from == to || to == s.root && (s.away || s.cut[from]) || from == s.root && s.cut[to] {
		return
	}
	if deliveries := to.Undelivered([]*testbed.Ledger{from}); len(deliveries) > 0 {
		s.block(to, &wire.Payload{Deliveries: deliveries})
	}
}

func (s *settling) deliverAny() {
	switch l := s.other(); s.IntN(3) {
	case 0:
		s.deliver(s.root, l)
	case 1:
		s.deliver(l, s.root)
	default:
		s.deliver(l, s.other())
	}
}

func (s *settling) deliverAll() {
	for _, from := range s.all() {
		for _, to := range s.all() {
			s.deliver(from, to)
		}
	}
}

// exchange has the ledgers besides the root send and acknowledge whatever they have for each other.
func (s *settling) exchange() {
	for range 2 {
		for _, from := range s.others {
			for _, to := range s.others {
				if to.View().Peers[from.Name] != nil {
					s.deliver(from, to)
				}
			}
		}
	}
}

func (s *settling) ask(l *testbed.Ledger, question *wire.FateRequest) *wire.FateResponse {
	question = proto.CloneOf(question)
	question.Clue, _ = request.FateTokens(l.Name, s.serial)
	return l.Fate(question)
}

// propose reports whether a ledger's operators have approved a step.
func (s *settling) propose(l *testbed.Ledger, choice fate.Choice, withReceipt bool) bool {
	for _, each := range s.all() {
		if s.answers[each.Name] == nil && (each != s.root || !s.away) {
			question := s.question(each)
			question.Signed = !isUnchecked(each)
			s.answers[each.Name] = each.Fate(question)
		}
	}
	answers := maps.Clone(s.answers)
	found, err := govern.Inquiry{
		Tree: watch.Tree{Root: settlingRoot, Serial: s.serial}, Ledger: l.Name, Known: settlingFounders,
		Ask: func(name string, question *wire.FateRequest) (*wire.FateResponse, error) {
			if question.CommitProof != nil || question.Voucher != nil || question.WantsVoucher {
				return s.ask(s.named(name), question), nil
			}
			if answers[name] == nil {
				return nil, fmt.Errorf("%s is away", name)
			}
			return answers[name], nil
		},
	}.Investigate()
	if err == nil && withReceipt && s.receipt != nil {
		found.Receipt, found.RootCommitted = s.receipt, true
		err = found.Consider(s.commit.GetNonce())
	}
	proposal := &wire.Proposal{Ledger: l.Name}
	if err != nil || found.Step(choice, proposal) != nil {
		return false
	}
	s.proposals = append(s.proposals, proposal)
	return true
}

func (s *settling) enact(i int) {
	proposal := s.proposals[i]
	s.proposals = slices.Delete(s.proposals, i, i+1)
	if !s.enactOn(s.named(proposal.Ledger), proposal) {
		s.tally["steps that a ledger refused"]++
	}
}

func (s *settling) enactOn(l *testbed.Ledger, proposal *wire.Proposal) (enacted bool) {
	before := l.Fate(s.question(l))
	unsigned := func(statement *wire.FateStatement) bool { return statement.Signatures == nil }
	if !s.forgers && slices.ContainsFunc(govern.Statements(proposal.GetSettlement()), unsigned) {
		s.tally["settlements with an unsigned statement"]++
	}
	switch settlement := proposal.GetSettlement(); {
	case !s.decree(l, proposal):
		return false
	case settlement == nil:
		s.tally["fences"]++
		s.cut[l] = s.IntN(2) == 0
	case settlement.Commit && before.Fenced:
		s.tally["commits behind a fence"]++
	case settlement.Commit:
		s.tally["commits by a proof"]++
	case before.Voted:
		s.tally["guesses"]++
		s.guessed = true
	}
	s.receiptUsed = s.receiptUsed || proposal.GetSettlement().GetEvidence().GetReceipt() != nil
	return true
}
