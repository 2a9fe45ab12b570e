package sim

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/fate"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// Forgers write their proposals by hand, and have them approved unread. They keep every statement that a ledger has ever given,
// may ask any question, and have the keys and the disks of as many validators of each ledger as may lie.

// overhear keeps what a ledger says of the tree now, for any later forgery.
func (s *settling) overhear(l *testbed.Ledger) {
	if s.leaseEnd > 0 {
		s.overheard[l.Name] = append(s.overheard[l.Name], l.Fate(s.question(l)).Statement)
	}
}

func (s *settling) question(l *testbed.Ledger) *wire.FateRequest {
	return fate.Question(l.Name, settlingRoot, s.serial, s.leaseEnd)
}

// forge enacts a fence or a settlement at once. Most of its evidence is sound, or else the rest would never be looked at.
func (s *settling) forge(l *testbed.Ledger) {
	if s.IntN(6) == 0 {
		s.enactOn(l, &wire.Proposal{Change: &wire.Proposal_Fence{Fence: &wire.Fence{Root: settlingRoot, Serial: s.serial}}})
		return
	}
	commit, proof := s.IntN(2) == 0, s.madeUpProof(l)
	evidence, target := &wire.SettlementEvidence{Checked: s.IntN(2) == 0}, s.all()[s.IntN(len(s.others)+1)]
	var isFalse bool
	for _, other := range s.all() {
		var statement *wire.FateStatement
		switch past := s.overheard[other.Name]; {
		case other == l || l.View().Peers[other.Name] == nil:
		case other == target:
			statement = s.forgeStatement(other, commit, proof)
			isIt := func(genuine *wire.FateStatement) bool { return proto.Equal(genuine, statement) }
			isFalse = statement != nil && !slices.ContainsFunc(past, isIt) && !isIt(other.Fate(s.question(other)).Statement)
		case len(past) > 0 && s.IntN(4) == 0:
			statement = past[s.IntN(len(past))]
		case other != s.root || !s.away:
			statement = other.Fate(s.question(other)).Statement
		}
		if statement != nil {
			evidence.Statements = append(evidence.Statements, testbed.Encode(statement))
		}
	}
	if commit && target == l {
		evidence.Receipt = testbed.Encode(s.forgeReceipt(l, proof))
	}
	settlement := &wire.Settlement{
		Root: settlingRoot, Serial: s.serial, Commit: commit, Guess: !commit || s.IntN(2) == 0, Proof: proof, Evidence: evidence,
		Fenced: s.IntN(2) == 0, Without: []string{target.Name},
	}
	if !s.enactOn(l, &wire.Proposal{Change: &wire.Proposal_Settlement{Settlement: settlement}}) {
		s.tally["forged settlements that were refused"]++
	} else if isFalse {
		s.believed = l.Name + " has believed a false statement of " + target.Name
	}
}

// madeUpProof reads the secret of a ledger's last vote from a validator's checkpoint.
func (s *settling) madeUpProof(l *testbed.Ledger) []byte {
	var saved ledgerpb.Saved
	must(proto.Unmarshal(l.Save(), &saved))
	for _, p := range saved.Presences {
		if last := len(p.Secrets) - 1; last >= 0 {
			return request.CommitProof([]string{l.Name}, p.Secrets[last:])
		}
	}
	return nil
}

// forgeStatement returns something that would help a settlement if it were taken for a ledger's word, or nil to leave that out.
func (s *settling) forgeStatement(l *testbed.Ledger, commit bool, proof []byte) *wire.FateStatement {
	wish := &wire.FateResponse{Closed: true}
	if commit {
		wish = &wire.FateResponse{Fate: wire.Fate_FATE_COMMITTED, CommitProof: proof}
	}
	set, question := l.View().Validators, s.question(l)
	byLiars := l.SignFate(question, wish, 1<<set.Faulty()-1)
	switch s.IntN(9) {
	case 0:
		return nil
	case 1:
		byLiars.Signatures = nil
	case 2:
		byLiars.Signatures = slices.Repeat(byLiars.Signatures, set.Quorum())[:set.Quorum()]
	case 3: // The signatures are those of the true answer.
		byLiars.Signatures = l.Fate(question).Statement.Signatures
	case 4:
		return l.Fate(fate.Question(l.Name, settlingRoot, s.serial+1, s.leaseEnd)).Statement
	case 5:
		return l.Fate(fate.Question(l.Name, "nobody", s.serial, s.leaseEnd)).Statement
	case 6: // It was asked while the tree could still come, about a lease that had ended.
		if early := s.askedEarly[l.Name]; early != nil {
			return early
		}
	case 7:
		if past := s.overheard[l.Name]; len(past) > 0 {
			return past[0]
		}
	}
	return byLiars
}

// askEarly asks about a lease that has ended, though the tree's has not.
func (s *settling) askEarly(l *testbed.Ledger) {
	if answer := l.Fate(fate.Question(l.Name, settlingRoot, s.serial, 1)); answer.Closed && s.askedEarly[l.Name] == nil {
		s.askedEarly[l.Name] = answer.Statement
	}
}

// forgeReceipt puts a commit under a genuine certificate of the root's, or under one that only its liars have signed.
func (s *settling) forgeReceipt(l *testbed.Ledger, proof []byte) *wire.Receipt {
	outcome := &wire.Outcome{
		Status: wire.Status_STATUS_COMMITTED, Id: "deal", Signers: members[:1], Nonce: proof,
		StartedMs: l.Fate(s.question(l)).StartedMs,
	}
	leaf := testbed.Encode(&wire.Leaf{Statement: &wire.Leaf_Outcome{Outcome: outcome}})
	certificate := s.root.Fate(s.question(s.root)).Statement.Certificate
	receipt := &wire.Receipt{Ledger: settlingRoot, Certificate: certificate, Proof: &wire.Proof{Leaf: leaf, Salt: make([]byte, 16)}}
	if set := s.root.View().Validators; s.IntN(2) == 0 {
		var header wire.Header
		must(proto.Unmarshal(certificate.Header, &header))
		root := merkle.New([][32]byte{merkle.LeafHash(receipt.Proof.Salt, leaf)}).Root()
		header.LeafRoot = root[:]
		receipt.Certificate = testbed.Certify(set, 1<<set.Faulty()-1, testbed.Encode(&header))
	}
	return receipt
}
