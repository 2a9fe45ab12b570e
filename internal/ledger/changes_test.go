package ledger_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/changelog"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// A mirror goes by these numbers to tell that it has all of a deal.
func TestALogNamesTheBatchInWhichItsRootSentACommit(t *testing.T) {
	type part struct{ deal, ledger string }
	sent, taken := map[part]uint64{}, 0
	for _, block := range playDeals(t).executed {
		var leaves [][]byte
		for _, leaf := range block.result.Leaves {
			leaves = append(leaves, leaf.Bytes)
		}
		changes, here := must(changelog.Read(leaves)), block.result.Header.Ledger
		for _, piece := range changes.Pieces {
			switch deal := piece.Deal; {
			case deal == nil:
			case deal.Root == here:
				for _, count := range changes.Streams {
					sent[part{string(deal.Reference), count.Ledger}] = count.Commits
				}
			case deal.Batch != sent[part{string(deal.Reference), here}]:
				t.Errorf("%s took %s from batch %d, and not %d", here, deal.Id, deal.Batch, sent[part{string(deal.Reference), here}])
			default:
				taken++
			}
		}
	}
	if taken == 0 {
		t.Error("no deal had a participant")
	}
}

func TestAReaderOfChangesAsksNoRuleOfAStoppedContract(t *testing.T) {
	w := newCutWorld(t, nil)
	a := w.ledger("a")
	expect := func(member string, want bool) {
		t.Helper()
		reader, _ := a.View().Reader(member)
		allowed, judged := reader.MayRead("s/k", func() hold.Value { return nil })
		_, statementJudged := reader.MaySeeStatement("s/k")
		if allowed != want || judged != want || statementJudged != want {
			t.Errorf("%s may read: %t; that is judged: %t, and the statement: %t", member, allowed, judged, statementJudged)
		}
	}
	expect("alice", true)
	kept := a.Checkpoint()
	w.enactAtA(builtInVersion(2, 0))
	w.accept(must(a.Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	expect("alice", false)
	expect(testbed.Auditor, true)
}

// The batch that brought the commit counts as received, so a mirror would otherwise show the root's part alone.
func TestALogSaysThatACommitIsStillToComeWhileAFenceHoldsIt(t *testing.T) {
	w := newCutWorld(t, nil)
	kept := w.ledger("a").Checkpoint()
	w.sell("c")
	serial, file := w.ledger("b").Holds("", "a")[0].Serial, must(w.ledger("a").Cut(kept, ledger.CutTerms{}))
	w.accept(file, "b", "d")
	w.enact("a", expulsion("c"))
	w.linger()
	w.wantAnswer("b", fence("a", serial), "")
	expect := func(want bool) {
		t.Helper()
		var leaves [][]byte
		for _, leaf := range w.block(w.ledger("b"), &wire.Payload{}).Leaves {
			leaves = append(leaves, leaf.Bytes)
		}
		toCome := func(count *wire.StreamCount) bool { return count.Ledger == "a" && count.Levelling }
		if got := slices.ContainsFunc(must(changelog.Read(leaves)).Streams, toCome); got != want {
			t.Errorf("a commit is still to come: %t", got)
		}
	}
	expect(false)
	w.accept(file, "c")
	w.letIn("a", "c")
	w.linger()
	expect(true)
	w.wantAnswer("b", commitOn(serial, w.statements("b", serial, "c d")...), "")
	expect(false)
}

// A mirror that has read the root as far as that batch would otherwise take the deal for whole.
func TestALogGivesASettledCommitNoBatchThatCameInItsBlock(t *testing.T) {
	w := newWorld(t, "b f 0\nc f 0", nil)
	serial, receipt := w.strandBoth()
	w.wantAnswer("b", expulsion("a"), "")
	b := w.ledger("b")
	result := w.block(b, &wire.Payload{
		Deliveries: []*wire.Delivery{b.Forged("a", [][]byte{testbed.Encode(&ledgerpb.Batch{Version: limits.Version})})},
		Decrees:    [][]byte{b.Decree(commitBy(serial, receipt))},
	})
	var leaves [][]byte
	for _, leaf := range result.Leaves {
		leaves = append(leaves, leaf.Bytes)
	}
	pieces := must(changelog.Read(leaves)).Pieces
	if len(pieces) == 0 || pieces[0].Deal.GetBatch() != 1 {
		t.Errorf("the block has logged %v\n%q", pieces, w.log)
	}
}

func TestALogSaysWhoseRightsItsBlockHasChanged(t *testing.T) {
	w := newCutWorld(t, nil)
	alice := proto.CloneOf(w.ledger("a").View().Members["alice"])
	alice.Auditor = true
	w.enactAtA(builtInVersion(2, 0), &wire.Proposal{Change: &wire.Proposal_Member{Member: alice}})
	w.sell("c")
	var named []string
	for _, block := range w.executed {
		var leaves [][]byte
		for _, leaf := range block.result.Leaves {
			leaves = append(leaves, leaf.Bytes)
		}
		for _, piece := range must(changelog.Read(leaves)).Pieces {
			named = append(named, piece.Rights...)
		}
	}
	if want := []string{changelog.Everybody, "alice"}; !slices.Equal(named, want) {
		t.Errorf("the logs name %q, and should name %q", named, want)
	}
}
