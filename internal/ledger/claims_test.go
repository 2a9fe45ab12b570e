package ledger_test

import (
	"errors"
	"slices"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/fate"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func claiming(serial uint64, proof []byte, certified *ledgerpb.Certified) []*ledgerpb.Levelling {
	return []*ledgerpb.Levelling{
		{Standing: &ledgerpb.Standing{}},
		{Unfinished: &ledgerpb.Record{Commits: []*ledgerpb.Commit{{Serial: serial, Proof: proof}}}},
		{Testimony: &ledgerpb.Commit{Serial: serial, Certified: certified}},
	}
}

func (w cutWorld) wantClaimed(holder string, claimants ...string) {
	w.t.Helper()
	if root := w.ledger(holder).Inspect().Peers[0]; root.Doubted != 1 || !slices.Equal(root.Unheard, claimants) {
		w.t.Fatalf("%s should be in doubt on the word of %v, and has %v", holder, claimants, root)
	}
}

// lastReceipt is of the first outcome in a's latest block.
func (w cutWorld) lastReceipt() *wire.Receipt {
	isOutcome := func(leaf ledger.Leaf) bool { return leaf.GetOutcome() != nil }
	return w.ledger("a").Receipt(slices.IndexFunc(w.executed[len(w.executed)-1].result.Leaves, isOutcome))
}

// Ledger b is faulty as a whole, and a liar on c has read the secret of c's vote for it.
func TestAFaultyPeerAndOneLiarForgeNoCertificate(t *testing.T) {
	type forgery func(w cutWorld, serial uint64, proof []byte) *ledgerpb.Certified
	receipt := func(r *wire.Receipt) *ledgerpb.Certified { return &ledgerpb.Certified{Receipt: testbed.Encode(r)} }
	statement := func(signer string, seats uint32) forgery {
		return func(w cutWorld, serial uint64, proof []byte) *ledgerpb.Certified {
			word := &wire.FateResponse{Fate: wire.Fate_FATE_COMMITTED, CommitProof: proof}
			signed := w.ledger(signer).SignFate(fate.Question("a", "a", serial, 0), word, seats)
			return &ledgerpb.Certified{Voucher: testbed.Encode(&wire.Voucher{Statement: signed})}
		}
	}
	for name, forge := range map[string]forgery{
		"nothing": func(cutWorld, uint64, []byte) *ledgerpb.Certified { return nil },
		"junk": func(cutWorld, uint64, []byte) *ledgerpb.Certified {
			return &ledgerpb.Certified{Voucher: []byte{255}}
		},
		"its own statement":      statement("b", testbed.Quorum),
		"a statement of too few": statement("a", testbed.Quorum>>1),
		"the receipt of another call": func(w cutWorld, _ uint64, _ []byte) *ledgerpb.Certified {
			return receipt(w.localReceipt())
		},
		"a receipt with a false leaf": func(w cutWorld, _ uint64, proof []byte) *ledgerpb.Certified {
			r := w.localReceipt()
			r.Proof.Leaf = testbed.Encode(&wire.Leaf{Statement: &wire.Leaf_Outcome{
				Outcome: &wire.Outcome{Status: wire.Status_STATUS_COMMITTED, Nonce: proof},
			}})
			return receipt(r)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newCutWorld(t, nil)
			kept := w.ledger("a").Checkpoint()
			w.submit(w.call("sale", "a", "call c [ put k 1 ] add none -1"))
			w.hops("ac", "ca")
			serial, proof := w.proofOfALiar("c")
			w.cutBesideLiar(kept, claiming(serial, proof, forge(w, serial, proof))...)
			w.linger()
			w.wantClaimed("c", "b")
			w.wantAnswer("c", commitOn(serial), uncertified)

			w.wantAnswer("c", expulsion("b"), "")
			w.nowMs += limits.DefaultDeadlineMs
			w.run()
			w.wantAnswer("c", guessOn(serial, w.statements("c", serial, "d")...), "")
			w.run()
			w.expect(map[string]bool{"c": false}, "k")
			w.wantSaleDroppedBy("a", "c")
		})
	}
}

func (w cutWorld) localReceipt() *wire.Receipt {
	w.submit(w.call("other", "a", "claim"))
	return w.lastReceipt()
}

// The receipt is genuine, and so is the proof in it. But they are of another tree, and must not stand for this one's.
func TestTheCertificateOfAnotherTreeHidesNoTrueOne(t *testing.T) {
	w := newCutWorld(t, nil)
	kept := w.ledger("a").Checkpoint()
	w.submit(w.call("earlier", "a", "call c [ claim ]"))
	w.hops("ac", "ca")
	receipt := w.lastReceipt()
	w.run()
	w.submit(w.call("sale", "a", "start c [ put k 1 ] start d [ put k 1 ]"))
	w.hops("ac", "ad", "ca", "da", "ad")
	serial, proof := w.ledger("c").Holds("", "a")[0].Serial, fate.CommitsIn(receipt.Proof.Leaf)[0].Nonce
	w.cutBesideLiar(kept, claiming(serial, proof, &ledgerpb.Certified{Receipt: testbed.Encode(receipt)})...)
	w.linger()
	w.expect(map[string]bool{"c": true, "d": true}, "k")
}

// Had c aborted on the first claim, a later one would leave any other holder free to commit.
func TestARootCertifiesOnlyTheProofThatWasClaimed(t *testing.T) {
	w := newCutWorld(t, nil)
	kept := w.ledger("a").Checkpoint()
	w.submit(w.call("sale", "a", "call c [ put k 1 ]"))
	w.hops("ac", "ca")
	receipt := &ledgerpb.Certified{Receipt: testbed.Encode(w.lastReceipt())}
	serial := w.ledger("c").Holds("", "a")[0].Serial
	w.cutBesideLiar(kept, claiming(serial, request.CommitProof([]string{"c"}, []uint64{1}), receipt)...)
	w.linger()
	w.expect(map[string]bool{"c": false}, "k")
}

func TestAHolderFollowsACommitThatAnotherHasSettledOnTheRootsStatement(t *testing.T) {
	w := newCutWorld(t, nil)
	_, kept, serial, _ := w.commitUnheard()
	w.enact("c", expulsion("a"))
	w.wantAnswer("c", commitOn(serial, w.statements("c", serial, "a")...), "")
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	w.linger()
	w.expect(map[string]bool{"b": true, "c": true}, "k")
}

func TestAHolderFollowsACommitThatValidatorsOfALostEpochHaveCertified(t *testing.T) {
	w := newCutWorld(t, nil)
	a, newcomer := w.ledger("a"), testbed.Validator("newcomer")
	kept := a.Checkpoint()
	w.enact("a", rotation(0, newcomer))
	w.block(a, &wire.Payload{Readings: []*wire.Reading{a.Reading(newcomer, w.nowMs)}})
	w.run()
	w.sell("c")
	w.accept(must(a.Cut(kept, ledger.CutTerms{Handovers: a.View().Handovers})), "b", "c", "d")
	w.linger()
	w.expect(map[string]bool{"b": true, "c": true}, "k")
}

// The commit is from format 6, and so are the cut and the root's record of c's claim.
func TestAClaimFromFormatSixCommitsNothingUntilTheRootHasCheckedIt(t *testing.T) {
	w := newCutWorldOfFormatSix(t)
	kept := w.ledger("a").Checkpoint()
	w.sell("c")
	file := must(w.ledger("a").CutInFormat6(kept, ledger.CutTerms{}, false))
	w.accept(file, "c", "d")
	w.switchFormat("b")
	w.accept(file, "b")
	w.linger()
	w.wantClaimed("b", "a")
	w.switchFormat("a")
	w.wantClaimed("b", "c")
	w.switchFormat("c")
	w.expect(map[string]bool{"b": true, "c": true}, "k")
}

func TestARootPassesNoClaimOnToAHolderInFormatSix(t *testing.T) {
	w := newCutWorldOfFormatSix(t)
	w.switchFormat("a")
	kept := w.ledger("a").Checkpoint()
	w.submit(w.call("sale", "a", "call d [ put k 1 ] add none -1"))
	w.hops("ad", "da")
	serial, proof := w.proofOfALiar("d")
	w.cutBesideLiar(kept, claiming(serial, proof, nil)...)
	w.linger()
	w.wantClaimed("d", "b")
}

// loseFinishedSale leaves b and c holding a sale that d has applied. It had finished, so d has kept no certificate.
func (w cutWorld) loseFinishedSale() (serial uint64) {
	kept := map[string]testbed.Checkpoint{"a": w.ledger("a").Checkpoint()}
	w.submit(w.call("sale", "a", "start b [ put k 1 ] start c [ put k 1 ] start d [ put k 1 ]"))
	w.hops("ab", "ac", "ad")
	kept["b"], kept["c"], serial = w.ledger("b").Checkpoint(), w.ledger("c").Checkpoint(), w.ledger("b").Holds("", "a")[0].Serial
	for _, id := range []string{"later", "latest", "last"} {
		w.run()
		w.submit(w.call(id, "a", "start c [ claim ] start d [ claim ]"))
	}
	w.run()
	var files []*wire.Succession
	for _, name := range []string{"a", "b", "c"} {
		files = append(files, must(w.ledger(name).Cut(kept[name], ledger.CutTerms{})))
	}
	w.acceptEverywhere(files)
	w.nowMs += limits.DefaultDeadlineMs
	w.linger()
	w.wantClaimed("b", "d")
	w.wantClaimed("c", "d")
	return serial
}

func TestAHolderEndsADealThatAThirdLedgerHasFinishedWithNoGuess(t *testing.T) {
	w := newCutWorld(t, nil)
	w.loseFinishedSale()
	var verdict error
	if len(w.ledger("b").Holds("", "a")) > 0 {
		verdict = errors.New("the hold stays past its deadline")
	}
	knownbug.Expect(t, verdict, "the hold stays")
}

func TestATreeFromBeforeACutIsSettledWithNoExpulsion(t *testing.T) {
	w := newCutWorld(t, nil)
	serial := w.loseFinishedSale()
	w.wantAnswer("b", guessOn(serial, w.statements("b", serial, "c d")...), "has been applied on d")
	w.wantAnswer("b", commitOn(serial, w.statements("b", serial, "d")...), uncertified)
	w.wantAnswer("b", asGuess(commitOn(serial, w.statements("b", serial, "d")...)), "")
	w.wantAnswer("c", asGuess(commitOn(serial)), "") // It has the claim itself.
	w.run()
	w.expect(map[string]bool{"b": true, "c": true, "d": true}, "k")
	w.wantSaleDroppedBy("a")

	w.submit(w.fresh("new", "a", "call b [ put j 1 ]"))
	w.hops("ab")
	w.wantAnswer("b", fence("a", w.ledger("b").Holds("", "a")[0].Serial), "has not been expelled")
}

func TestHoldersGuessInTurnAtATreeFromBeforeACut(t *testing.T) {
	w := newCutWorld(t, nil)
	_, kept, serial, _ := w.commitUnheard()
	file := must(w.ledger("a").Cut(kept, ledger.CutTerms{}))
	clear(w.cut)
	w.accept(file, "b", "c")
	w.enact("a", expulsion("d"))
	w.linger()
	w.linger()
	// The old validators could still have d vote, and commit there.
	w.wantAnswer("b", guessOn(serial, w.statements("b", serial, "c d")...), "d could still take part")
	w.accept(file, "d")
	w.wantAnswer("b", guessOn(serial, w.statements("b", serial, "c d")...), "must first be fenced on c")
	w.wantAnswer("c", fence("a", serial), "")
	w.run()
	w.wantAnswer("b", guessOn(serial, w.statements("b", serial, "c d")...), "")
	w.run()
	w.wantAnswer("c", guessOn(serial, w.statements("c", serial, "b d")...), "")
	w.expect(map[string]bool{"b": false, "c": false}, "k")
}

// The root stays without d, so it can never say that it has heard every ledger.
func TestAHolderThatHasLostItsLastVoteGivesUpItsPartWithNoExpulsion(t *testing.T) {
	w := newCutWorld(t, nil)
	root := w.ledger("a").Checkpoint()
	w.submit(w.call("sale", "a", "call b [ put k 1 ] call c [ put k 1 ] call b [ put j 1 ]"))
	w.hops("ab")
	holder, serial := w.ledger("b").Checkpoint(), w.ledger("b").Holds("", "a")[0].Serial
	w.run()
	ofRoot, ofHolder := must(w.ledger("a").Cut(root, ledger.CutTerms{})), must(w.ledger("b").Cut(holder, ledger.CutTerms{}))
	w.accept(ofRoot, "b", "c")
	w.accept(ofHolder, "a", "c", "d")
	w.enact("a", expulsion("d"))
	w.linger()
	w.enact("b", expulsion("d"))
	w.linger()
	w.wantAnswer("b", asGuess(commitOn(serial, w.statements("b", serial, "c")...)), "has no proof from the root")
	w.wantAnswer("b", guessOn(serial, w.statements("b", serial, "c")...), "")
	w.run()
	w.expect(map[string]bool{"b": false, "c": true}, "k")
	w.wantSaleDroppedBy("a", "b")
	if fate := w.ledger("b").Fate(w.question("c", "b", serial)).Fate; fate != wire.Fate_FATE_UNSPECIFIED {
		t.Errorf("b says %v, which would bind another holder", fate)
	}
}

func TestAFenceHoldsUpACommitThatTheRootHasCertifiedSinceItsCut(t *testing.T) {
	w := newCutWorld(t, nil)
	kept := w.ledger("a").Checkpoint()
	w.sell("c")
	serial, file := w.ledger("b").Holds("", "a")[0].Serial, must(w.ledger("a").Cut(kept, ledger.CutTerms{}))
	w.accept(file, "b", "d")
	w.enact("a", expulsion("c"))
	w.linger()
	w.wantAnswer("b", fence("a", serial), "")
	w.accept(file, "c")
	w.letIn("a", "c")
	if w.linger(); w.check("b", false) != nil {
		t.Fatal("the commit has passed the fence")
	}
	w.wantAnswer("b", commitOn(serial, w.statements("b", serial, "c d")...), "")
	w.expect(map[string]bool{"b": true, "c": true}, "k")
}

// The cut has kept the commit, and the holder has yet to be sent it.
func TestNoTreeIsSettledBeforeItsRootHasSentTheDecisionsThatItKept(t *testing.T) {
	w := newCutWorld(t, nil)
	_, _, serial, _ := w.commitUnheard()
	a := w.ledger("a")
	file := must(a.Cut(a.Checkpoint(), ledger.CutTerms{}))
	w.enact("b", testbed.Acceptance(file))
	w.wantAnswer("b", fence("a", serial), "has not been expelled")
	w.accept(file, "c", "d")
	w.expect(map[string]bool{"b": true, "c": true}, "k")
}

func TestALedgerInFormatSixRefusesAStatementThatItsReleaseCannotRead(t *testing.T) {
	w := newCutWorldOfFormatSix(t)
	_, _, serial, _ := w.commitUnheard()
	w.expelRootEverywhere()
	statement := w.ledger("d").SignFate(w.question("b", "d", serial), &wire.FateResponse{RootCuts: 1}, testbed.Quorum)
	w.wantAnswer("b", guessOn(serial, statement), "is not certified")
}
