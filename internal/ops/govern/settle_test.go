package govern_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/internal/protocol/fate"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

type fates = map[string]*wire.FateResponse

var (
	proof  = request.CommitProof([]string{"bank", "fx", "tax"}, []uint64{1, 2, 3})
	forged = request.CommitProof([]string{"bank", "fx", "tax"}, []uint64{1, 0, 3})

	absent  = &wire.FateResponse{Closed: true}
	aborted = &wire.FateResponse{Fate: wire.Fate_FATE_ABORTED, Witnesses: []string{"fx"}}
	holder  = &wire.FateResponse{
		Fate: wire.Fate_FATE_IN_DOUBT, Closed: true, Voted: true, Lapsed: true, Provable: true, StartedMs: 1, LeaseEnd: 2,
	}
	fenced = changed(holder, func(f *wire.FateResponse) { f.Fenced, f.Witnesses = true, []string{"fx"} })
	old    = changed(holder, func(f *wire.FateResponse) { f.Provable = false })
)

func changed(word *wire.FateResponse, change func(*wire.FateResponse)) *wire.FateResponse {
	word = proto.CloneOf(word)
	change(word)
	return word
}

func holdingUp(word *wire.FateResponse, proof []byte) *wire.FateResponse {
	return changed(word, func(f *wire.FateResponse) { f.CommitHeld, f.CommitProof = true, proof })
}

func seenBy(word *wire.FateResponse, witnesses, awaited string) *wire.FateResponse {
	return changed(word, func(f *wire.FateResponse) {
		f.Witnesses, f.Awaited = strings.Fields(witnesses), strings.Fields(awaited)
	})
}

func hiding(word *wire.FateResponse) *wire.FateResponse {
	return changed(word, func(f *wire.FateResponse) { f.Unread = true })
}

func committed(proof []byte) *wire.FateResponse {
	return &wire.FateResponse{Fate: wire.Fate_FATE_COMMITTED, CommitProof: proof}
}

// inquiryOf is about a tree of shop's. Unless the fates say otherwise, fx holds for it, bank and tax have no part in it, and
// nobody else answers.
func inquiryOf(said fates) govern.Inquiry {
	ask := func(ledger string, question *wire.FateRequest) (*wire.FateResponse, error) {
		word, given := said[ledger]
		if !given {
			word = fates{"bank": absent, "fx": holder, "tax": absent}[ledger]
		}
		if word == nil {
			return nil, errors.New("no answer")
		}
		return changed(word, func(f *wire.FateResponse) { f.Proved = f.Provable && slices.Equal(question.CommitProof, proof) }), nil
	}
	return govern.Inquiry{Tree: watch.Tree{Root: "shop"}, Ledger: "fx", Known: []string{"bank", "tax"}, Ask: ask}
}

// step returns what fx may do next: commit, guess, abort, fence or nothing.
func step(said fates, choice fate.Choice) string {
	found, err := inquiryOf(said).Investigate()
	var next wire.Proposal
	switch {
	case err != nil || found.Step(choice, &next) != nil:
		return "-"
	case next.GetFence() != nil:
		return "fence"
	case next.GetSettlement().Guess:
		return "guess"
	case next.GetSettlement().Commit:
		return "commit"
	}
	return "abort"
}

func TestASettlementMustAgreeWithWhatIsKnown(t *testing.T) {
	naming := changed(holder, func(f *wire.FateResponse) { f.Latecomers = []string{"late"} })
	expelling := changed(holder, func(f *wire.FateResponse) { f.Expelled = []string{"tax"} })
	fencedExpelling := changed(expelling, func(f *wire.FateResponse) { f.Fenced = true })
	for name, c := range map[string]struct {
		said fates
		// The steps towards a commit and an abort, and then towards each with consent to a guess.
		want string
	}{
		"nothing is known":         {nil, "- - - guess"},
		"it never voted here":      {fates{"fx": changed(holder, func(f *wire.FateResponse) { f.Voted = false })}, "- abort - abort"},
		"the root may yet commit":  {fates{"fx": changed(holder, func(f *wire.FateResponse) { f.Lapsed = false })}, "- - - -"},
		"another is silent":        {fates{"tax": nil}, "- - - -"},
		"another may yet vote":     {fates{"tax": {}}, "- - - -"},
		"another may have no room": {fates{"tax": {Closed: true, ForgotMs: 1}}, "- - - -"},

		"another has applied it":         {fates{"tax": committed(proof), "bank": nil}, "commit - commit -"},
		"the root has committed":         {fates{"shop": committed(proof)}, "commit - commit -"},
		"another claims so":              {fates{"tax": committed(forged)}, "- - - -"},
		"the root claims so":             {fates{"shop": committed(forged)}, "- - - guess"},
		"the commit left this out":       {fates{"tax": committed(request.CommitProof([]string{"tax"}, []uint64{3}))}, "- - - guess"},
		"a latecomer has applied it":     {fates{"fx": naming, "late": committed(proof)}, "commit - commit -"},
		"one that tax names is silent":   {fates{"tax": changed(naming, func(f *wire.FateResponse) { f.Fenced = true })}, "- - - -"},
		"an expelled one is not asked":   {fates{"fx": expelling, "tax": nil}, "- - - guess"},
		"a later holder is not fenced":   {fates{"tax": holder}, "- - - -"},
		"a later holder is fenced":       {fates{"tax": fenced}, "- - - guess"},
		"an earlier one holds":           {fates{"bank": holder}, "- - - fence"},
		"the earlier one has its turn":   {fates{"bank": holder, "fx": fenced, "shop": committed(proof)}, "- - - -"},
		"the earlier one has committed":  {fates{"bank": committed(proof), "fx": fenced}, "commit - commit -"},
		"the earlier one has guessed":    {fates{"bank": aborted, "fx": fenced, "shop": committed(proof)}, "- - - guess"},
		"the earlier one is silent":      {fates{"bank": nil, "fx": fenced, "shop": committed(proof)}, "- - - -"},
		"one of the two others lies":     {fates{"bank": aborted, "fx": fenced, "tax": committed(proof)}, "- - - -"},
		"it is old, and was applied":     {fates{"fx": old, "tax": committed(nil)}, "- - guess -"},
		"it is old, and was committed":   {fates{"fx": old, "shop": committed(nil)}, "- - guess -"},
		"it is old, and is split anyway": {fates{"fx": old, "bank": aborted, "tax": committed(nil)}, "- - guess guess"},

		"a later one holds up the commit":  {fates{"tax": holdingUp(fenced, proof)}, "commit - commit -"},
		"a later one holds up a false one": {fates{"tax": holdingUp(fenced, forged)}, "- - - guess"},
		"another tree's fence holds it up": {fates{"fx": holdingUp(holder, proof)}, "commit - commit -"},
		"it came after the first guess":    {fates{"bank": aborted, "fx": holdingUp(fenced, proof)}, "- - - guess"},
		"it is old, and is held up":        {fates{"fx": old, "tax": holdingUp(fenced, nil)}, "- - guess -"},

		"nobody has seen the first guess":    {fates{"bank": seenBy(aborted, "", ""), "fx": fenced}, "- - - -"},
		"only a third has seen it so far":    {fates{"bank": seenBy(aborted, "tax", "fx"), "fx": fenced}, "- - - -"},
		"only a third is sent batches":       {fates{"bank": seenBy(aborted, "tax", ""), "fx": fenced}, "- - - guess"},
		"a third has yet to see it":          {fates{"bank": seenBy(aborted, "fx", "tax"), "fx": fenced}, "- - - guess"},
		"nobody has seen the later's fence":  {fates{"tax": seenBy(fenced, "", "bank fx")}, "- - - -"},
		"only an expelled one saw the guess": {fates{"bank": seenBy(aborted, "tax", ""), "fx": fencedExpelling}, "- - - -"},
		"a commit needs no witness":          {fates{"tax": holdingUp(seenBy(fenced, "", "fx"), proof)}, "commit - commit -"},

		"a later one may hide the commit":  {fates{"tax": hiding(fenced)}, "- - - -"},
		"this one may hide the commit":     {fates{"fx": hiding(holder)}, "- - - -"},
		"one hides it, and one has it":     {fates{"fx": hiding(holder), "tax": holdingUp(fenced, proof)}, "commit - commit -"},
		"one hides what another has false": {fates{"bank": holdingUp(holder, forged), "fx": hiding(holder)}, "- - - fence"},
		"it may hide it after a guess":     {fates{"bank": aborted, "fx": hiding(fenced)}, "- - - guess"},
	} {
		var got []string
		for _, choice := range []fate.Choice{{Commit: true}, {}, {Commit: true, Guess: true}, {Guess: true}} {
			got = append(got, step(c.said, choice))
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAStepWithNoWitnessNamesWhoCouldBeOne(t *testing.T) {
	const nobody = "bank and a ledger that fx has not expelled must each have registered the other"
	for awaited, want := range map[string]string{
		"fx tax": "bank and fx must be in touch", "old tax": "bank and tax must be in touch", "old": nobody, "": nobody,
	} {
		found := govern.Findings{Facts: fate.Facts{
			Here:   changed(fenced, func(f *wire.FateResponse) { f.Expelled = []string{"old"} }),
			Others: fates{"bank": seenBy(aborted, "", awaited), "tax": absent},
		}}
		found.Ledger = "fx"
		if err := found.Step(fate.Choice{Guess: true}, &wire.Proposal{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("when bank awaits %q: %v", awaited, err)
		}
	}
}

func TestATreeThatEndsDuringAnInquiryBlamesNobody(t *testing.T) {
	ask := func(ledger string, question *wire.FateRequest) (*wire.FateResponse, error) {
		if ledger == "fx" && question.CommitProof == nil {
			return holder, nil
		}
		return committed(proof), nil
	}
	inquiry := govern.Inquiry{Tree: watch.Tree{Root: "shop"}, Ledger: "fx", Known: []string{"tax"}, Ask: ask}
	if _, err := inquiry.Investigate(); !errors.Is(err, govern.ErrNotInDoubt) {
		t.Errorf("got %v", err)
	}
}

func TestAnApproverRefusesWhatTheLedgerWouldWronglyTakeOnTrust(t *testing.T) {
	checking := changed(holder, func(f *wire.FateResponse) { f.ChecksEvidence = true })
	unsigned := func(word *wire.FateResponse) *wire.Settlement {
		statement, _ := fate.Draft("bank", word)
		encoded, _ := proto.Marshal(statement)
		return &wire.Settlement{Commit: true, Evidence: &wire.SettlementEvidence{Statements: [][]byte{encoded}}}
	}
	applied, none := fates{"tax": committed(proof)}, &wire.SettlementEvidence{}
	for name, c := range map[string]struct {
		said       fates
		settlement *wire.Settlement
		approved   bool
	}{
		"a sound commit":           {applied, &wire.Settlement{Commit: true, Evidence: none}, true},
		"a commit from nowhere":    {nil, &wire.Settlement{Commit: true, Evidence: none}, false},
		"a commit of format 4":     {applied, &wire.Settlement{Commit: true, Proof: proof}, false},
		"a sound guess":            {nil, &wire.Settlement{Guess: true, Evidence: none}, true},
		"a guess against a commit": {applied, &wire.Settlement{Guess: true, Evidence: none}, false},
		"a guess out of turn":      {fates{"bank": holder}, &wire.Settlement{Guess: true, Evidence: none}, false},
		"a guess at no such tree":  {fates{"fx": absent}, &wire.Settlement{Guess: true, Evidence: none}, false},
		"a true unsigned word":     {fates{"fx": checking, "bank": committed(proof)}, unsigned(committed(proof)), true},
		"a false unsigned word":    {fates{"fx": checking, "bank": holder, "tax": committed(proof)}, unsigned(committed(proof)), false},
	} {
		err := inquiryOf(c.said).Recheck(c.settlement)
		if (err == nil) != c.approved {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestACommitOnTheWordOfAnUnregisteredLedgerWaitsForItsRegistration(t *testing.T) {
	here := changed(holder, func(f *wire.FateResponse) { f.ChecksEvidence, f.DemandsCertificate = true, true })
	stated := changed(committed(proof), func(f *wire.FateResponse) { f.Statement = &wire.FateStatement{Ledger: "bank"} })
	commit := func() error {
		found, err := inquiryOf(fates{"fx": here, "bank": stated}).Investigate()
		if err != nil {
			t.Fatal(err)
		}
		return found.Step(fate.Choice{Commit: true, Guess: true}, new(wire.Proposal))
	}
	if err := commit(); err == nil || !strings.Contains(err.Error(), "until it has registered it") {
		t.Error("before the registration:", err)
	}
	here.Peers = []string{"bank"}
	if err := commit(); err != nil {
		t.Error("after it:", err)
	}
}
