package ledger

import (
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

// judgeUnchecked judges a settlement before format 5, when a ledger checked only what it could know by itself. The approvers
// check the rest.
func (l *settlements) judgeUnchecked(p *presence, s *wire.Settlement) (proof []byte, _ *wire.Fault) {
	if cause := l.ownObjection(p, s); cause != "" {
		return nil, l.fault(contract.Invalid, cause)
	}
	l.keepRootsCertificate(p.forest.root, s.Certificate)
	return s.Proof, nil
}

func (l *settlements) ownObjection(p *presence, s *wire.Settlement) reason.Cause {
	switch {
	case s.Commit && p.Votes == 0:
		return reason.NeverVoted
	case !l.has(rule.ProvableCommits), !s.Commit && !p.mayHaveCommitted():
		return ""
	case s.Fenced != p.Fenced:
		return reason.FencedSince
	case s.Commit && p.provable() && l.provedVotes(p, s.Proof) == 0:
		return reason.NoProof
	case s.Commit && p.provable():
		return ""
	case !s.Guess:
		return reason.NoConsent
	case s.Commit:
		return ""
	case !p.LeaseOver:
		return reason.RootMayAct
	case !p.Fenced && l.provedVotes(p, p.HeldProof) > 0:
		return reason.CommitHeld
	case !p.Fenced && l.mayHideCommit(p):
		return reason.Unread
	}
	return ""
}

// keepRootsCertificate is for a commit that no batch has brought. A root that was restored without it would run the call again.
// The settlement rests on its proof, so it stands even if the certificate is of an epoch that is not known here.
func (l *settlements) keepRootsCertificate(root *peer, encoded []byte) {
	certificate := new(wire.Certificate)
	if len(encoded) == 0 || untrusted.Unmarshal(encoded, certificate) != nil {
		return
	}
	_, err := certify.Open(l.config.Verifier, l.config.Consortium, root.Validators, certificate)
	if err == nil && certify.Later(root.Latest, certificate) == certificate {
		root.Settled = certify.Later(root.Settled, certificate)
	}
}
