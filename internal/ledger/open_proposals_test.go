package ledger_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

const openMs = 3600_000

func admitting(name string) *wire.Proposal {
	return &wire.Proposal{Change: &wire.Proposal_Member{Member: &wire.Member{Name: name, PublicKey: testbed.KeyOf(name)}}}
}

func removing(name string) *wire.Proposal {
	return &wire.Proposal{Change: &wire.Proposal_Member{Member: &wire.Member{Name: name}}}
}

// rekeying is possible only for a member.
func rekeying(name string) *wire.Proposal {
	member := &wire.Member{Name: name, PublicKey: testbed.KeyOf(name + "-new"), OldKey: testbed.KeyOf(name)}
	return &wire.Proposal{Change: &wire.Proposal_Member{Member: member}}
}

func placing(validator, site string) *wire.Proposal {
	return &wire.Proposal{Change: &wire.Proposal_Site{Site: &wire.Placement{Validator: validator, Site: site}}}
}

// open returns an approved proposal that stays open for an hour.
func (w *world) open(l *testbed.Ledger, parts ...*wire.Proposal) []byte {
	proposal := &wire.Proposal{Change: parts[0].Change, ExpiresMs: w.nowMs + openMs, Epoch: l.View().Validators.Epoch}
	if len(parts) > 1 {
		proposal.Change = &wire.Proposal_Changes{Changes: &wire.Changes{Parts: parts}}
	}
	return l.Decree(proposal)
}

const noAnswer = reason.Cause("no answer")

// verdict orders a decree, and returns why it was refused, or nothing.
func (w *world) verdict(l *testbed.Ledger, decree []byte) reason.Cause {
	for _, leaf := range w.block(l, &wire.Payload{Decrees: [][]byte{decree}}).Leaves {
		if answer := leaf.GetAnswer(); answer != nil {
			return reason.Cause(answer.Fault.GetCause())
		}
	}
	return noAnswer
}

func (w *world) wantVerdict(l *testbed.Ledger, decree []byte, want reason.Cause) {
	w.t.Helper()
	if got := w.verdict(l, decree); got != want {
		w.t.Fatalf("the verdict is %q, want %q", got, want)
	}
}

// The model keeps a history where the ledger keeps counts. Proposals are made, enacted and repeated in any order, among restarts.
func TestOpenProposalsFollowTheirModel(t *testing.T) {
	type pending struct {
		decree    []byte
		parts     []*wire.Proposal
		seen      int
		expiresMs int64
		verdict   *reason.Cause
	}
	verdicts := map[reason.Cause]int{}
	for seed := range uint64(20) {
		w, random := newWorld(t, "", nil), rand.New(rand.NewPCG(seed, 0))
		w.restarts = true
		a := w.ledger("a")
		w.block(a, &wire.Payload{})
		var proposals []*pending
		var history []string
		members := map[string]bool{}
		for range 120 {
			if w.nowMs += random.Int64N(openMs / 10); len(proposals) == 0 || random.IntN(3) == 0 {
				p := &pending{seen: len(history), expiresMs: w.nowMs + openMs}
				for _, n := range random.Perm(8)[:1+random.IntN(3)] {
					change := []func(string) *wire.Proposal{admitting, admitting, removing, rekeying}[random.IntN(4)]
					p.parts = append(p.parts, change(fmt.Sprint("m", n)))
				}
				p.decree, proposals = w.open(a, p.parts...), append(proposals, p)
				continue
			}
			p := proposals[max(0, len(proposals)-1-random.IntN(6))]
			anyPart := func(is func(*wire.Member) bool) bool {
				return slices.ContainsFunc(p.parts, func(part *wire.Proposal) bool { return is(part.GetMember()) })
			}
			switch {
			case p.verdict != nil:
			case w.nowMs > p.expiresMs:
				p.verdict = &reason.ProposalExpired
			case anyPart(func(m *wire.Member) bool { return slices.Contains(history[p.seen:], m.Name) }):
				p.verdict = &reason.ChangedSince
			case anyPart(func(m *wire.Member) bool { return m.OldKey != nil && !members[m.Name] }):
				p.verdict = &reason.BadOldKey
			default:
				p.verdict = new(reason.Cause)
				for _, part := range p.parts {
					member := part.GetMember()
					history, members[member.Name] = append(history, member.Name), member.PublicKey != nil
				}
			}
			w.wantVerdict(a, p.decree, *p.verdict)
			verdicts[*p.verdict]++
			for n := range 8 {
				if name := fmt.Sprint("m", n); (a.View().Members[name] != nil) != members[name] {
					t.Fatalf("seed %d: the ledger and the model differ on %s", seed, name)
				}
			}
		}
	}
	if len(verdicts) != 4 {
		t.Errorf("the verdicts were only %v", verdicts)
	}
}

func TestOneImpossibleChangeStopsThoseOfEveryKind(t *testing.T) {
	w := newWorld(t, "", nil)
	a := w.ledger("a")
	w.block(a, &wire.Payload{})
	parts := []*wire.Proposal{
		placing("heir", "london"), rotation(3, testbed.Validator("heir")), admitting("erin"), removing("mallory"),
		registration(w.ledger("e").View().Validators), expulsion("b"),
		{Change: &wire.Proposal_Observer{Observer: testbed.Validator("watcher")}},
		{Change: &wire.Proposal_Limits{Limits: &wire.Limits{Trees: 77}}},
		{Change: &wire.Proposal_Activation{Activation: &wire.Activation{Contract: &wire.ContractVersion{Name: "s", Version: 2}}}},
	}
	charter := func() *wire.Inspection {
		now := a.Inspect()
		now.Height, now.TimeMs, now.StateDigest, now.NextProposal = 0, 0, nil, 0
		return proto.CloneOf(now)
	}
	w.submit(w.fresh("t", "a", "")) // Its witnesses are then sent nothing more within this second.
	before := charter()
	for at := range len(parts) + 1 {
		w.wantVerdict(a, w.open(a, slices.Insert(slices.Clone(parts), at, rekeying("nobody"))...), reason.BadOldKey)
		if after := charter(); !proto.Equal(before, after) {
			t.Fatalf("a refused proposal changed\n%v\nto\n%v", before, after)
		}
	}
	w.wantVerdict(a, w.open(a, parts...), "")
	if v := a.View(); v.Rotation == nil || len(v.Sites) != 1 || v.Members["erin"] == nil || v.Members["mallory"] != nil ||
		v.Peers["e"] == nil || !v.Peers["b"].Expelled || len(v.Observers) != 1 || v.Limits.Trees != 77 || v.Sources["s"].Version != 2 {
		t.Errorf("not every change was made: %v", charter())
	}
}

func TestARegistrationCannotSlipInBesideAChangeOfSize(t *testing.T) {
	w := newWorld(t, "", nil)
	a := w.ledger("a")
	growth := resizing(a.View().Validators.Growth(testbed.Validator("eighth")))
	w.wantVerdict(a, w.open(a, registration(w.ledger("e").View().Validators), growth), reason.ResizeWaits)
	if a.View().Rotation != nil {
		t.Error("the change of size waits")
	}
}

func TestAHandoverVoidsOnlyProposalsAboutSeatsAndThoseThatLoseTheirQuorum(t *testing.T) {
	w := newWorld(t, "", nil)
	w.restarts = true
	a, heir := w.ledger("a"), testbed.Validator("heir")
	w.wantVerdict(a, w.open(a, placing("a-6", "london"), rotation(6, heir), placing("heir", "paris")), "")
	rival, kept, enacted, late := w.open(a, rotation(6, testbed.Validator("rival"))), w.open(a, admitting("erin")),
		w.open(a, admitting("fred")), w.open(a, admitting("gina"))
	w.block(a, &wire.Payload{Readings: []*wire.Reading{a.Reading(heir, w.nowMs)}})
	w.block(a, &wire.Payload{})
	if sites := a.View().Sites; len(sites) != 1 || sites[0].Site != "paris" {
		t.Errorf("the sites are %v", sites)
	}
	w.wantVerdict(a, rival, reason.ChangedSince) // It would have unseated the heir.
	w.wantVerdict(a, kept, "")
	w.wantVerdict(a, enacted, "")

	w.rotate(a, 0) // An approver leaves.
	w.wantVerdict(a, late, noAnswer)
	w.wantVerdict(a, enacted, "")
	parse := func(raw []byte) *request.Decree { return must(request.ParseDecree(testbed.Consortium, raw)) }
	stripped := parse(enacted)
	stripped.Claims = stripped.Claims[1:]
	for decree, want := range map[*request.Decree]bool{parse(enacted): true, parse(late): false, stripped: false} {
		if a.View().Answers(decree) != want || want && a.View().Awaits(decree) {
			t.Errorf("whether the door admits %v with %d approvals is not %v", decree.GetMember().Name, len(decree.Claims), want)
		}
	}
}

func TestProposalsWithAndWithoutAnExpiryMix(t *testing.T) {
	w := newWorld(t, "", nil)
	a := w.ledger("a")
	numbered, open, other := a.Decree(admitting("erin")), w.open(a, admitting("fred")), w.open(a, admitting("gina"))
	w.wantVerdict(a, open, "")
	w.wantVerdict(a, numbered, reason.ProposalUsed)
	w.wantVerdict(a, a.Decree(admitting("gina")), "")
	w.wantVerdict(a, other, reason.ChangedSince)

	endless := admitting("hal")
	endless.ExpiresMs = w.nowMs + limits.ProposalLifetimeMs + 1
	w.wantVerdict(a, a.Decree(endless), reason.ProposalLasts)
}

func TestFormatFourKnowsNoOpenProposalAndTheSwitchVoidsThem(t *testing.T) {
	w := newWorldOfFormatFour(t, "")
	a := w.ledger("a")
	open := w.open(a, admitting("erin"))
	w.wantVerdict(a, open, noAnswer)
	w.wantVerdict(a, a.Decree(placing("a-0", "london")), noAnswer)
	before := a.View().Members
	w.upgrade(5)
	w.wantVerdict(a, open, reason.ChangedSince)
	if err := a.Restart(a.Checkpoint()); err != nil {
		t.Fatal(err)
	}
	if !maps.EqualFunc(before, a.View().Members, func(a, b *wire.Member) bool { return proto.Equal(a, b) }) {
		t.Errorf("the members are now %v", a.View().Members)
	}
}

func TestACheckpointWritesOnlyTheMembersThatHaveChanged(t *testing.T) {
	w := newWorld(t, "", nil)
	a := w.ledger("a")
	w.block(a, &wire.Payload{})
	few := len(a.Save())
	var parts []*wire.Proposal
	for n := range limits.Changes {
		parts = append(parts, admitting(fmt.Sprint("m", n)))
	}
	w.wantVerdict(a, w.open(a, parts...), "")
	before, saved := a.Checkpoint(), new(ledgerpb.Saved)
	if err := proto.Unmarshal(before.Saved, saved); err != nil || len(saved.Charter.Members) > 0 || len(before.Saved) > few+100 {
		t.Errorf("the saved ledger grew from %d bytes to %d: %v", few, len(before.Saved), err)
	}
	w.wantVerdict(a, w.open(a, admitting("erin"), removing("m7")), "")
	var written []string
	for key, value := range a.Store {
		if strings.HasPrefix(key, "#m/") && (before.Store[key] == nil || &value[0] != &before.Store[key][0]) {
			written = append(written, key)
		}
	}
	if !slices.Equal(written, []string{"#m/erin"}) || a.Store["#m/m7"] != nil {
		t.Errorf("it wrote %q", written)
	}
	running := must(a.Inspect().MarshalVT())
	if err := a.Restart(a.Checkpoint()); err != nil || !bytes.Equal(running, must(a.Inspect().MarshalVT())) {
		t.Errorf("a restart changed the charter: %v", err)
	}

	parts = parts[:0]
	for n := range limits.Changes {
		parts = append(parts, removing(fmt.Sprint("m", n+8)))
	}
	w.wantVerdict(a, w.open(a, parts...), "") // The smallest changes are still read, up to the limit.
}

func TestACutVoidsOpenProposalsAndItsAcceptanceThoseAboutThatLedger(t *testing.T) {
	w := newCutWorld(t, nil)
	a, b := w.ledger("a"), w.ledger("b")
	kept, before := a.Checkpoint(), w.open(a, admitting("erin"))
	w.wantVerdict(a, w.open(a, admitting("fred")), "") // The cut loses this one.
	ahead, expel, unrelated := w.open(a, admitting("gina")), w.open(b, expulsion("a")), w.open(b, admitting("erin"))
	w.accept(must(a.Cut(kept, ledger.CutTerms{})), "b", "c", "d")

	w.wantVerdict(a, ahead, reason.CutSince)
	w.wantVerdict(a, before, reason.CutSince)
	w.wantVerdict(a, w.open(a, admitting("erin")), "")
	w.wantVerdict(b, expel, reason.ChangedSince)
	w.wantVerdict(b, unrelated, "")
}
