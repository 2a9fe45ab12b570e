package ledger

import (
	"bytes"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// Each signer of a draft has one place, for a signature or for two by paired delegates. What is there gives way only once its key
// has ended, or to a weightier key, so that a leader undoes nothing by ordering an old query again. The second of a place is its
// maker: the key that signed first, and that another has approved. It stays whoever approves, so that the receipt names it.

type weight int

const (
	weightless weight = iota
	ofPairedDelegate
	ofDelegate
	ofOldKey
	ofOwnKey
)

func (l *inbox) weigh(member, method string, signature *wire.Signature) weight {
	if len(signature.Signature) == 0 {
		return weightless
	}
	switch scope, err := l.keys().Signer(member, method, signature.PublicKey); {
	case err != nil:
		return weightless
	case scope.Delegate().GetPaired():
		return ofPairedDelegate
	case scope.Delegate() != nil:
		return ofDelegate
	case l.signedByOldKey(member, signature):
		return ofOldKey
	}
	return ofOwnKey
}

// stillGood returns what is left of a place without the signatures of keys that have ended.
func (l *inbox) stillGood(member, method string, kept *wire.Signature) *wire.Signature {
	good := slices.DeleteFunc([]*wire.Signature{kept.First(), kept.Second.Alone()}, func(s *wire.Signature) bool {
		return l.weigh(member, method, s) == weightless
	})
	switch len(good) {
	case 0:
		return &wire.Signature{}
	case 1:
		return good[0]
	}
	return kept
}

// addSignatures takes the given signatures of an encoded call where they add something.
func (l *inbox) addSignatures(call *request.Call, encoded []byte, kept, given []*wire.Signature) *wire.Fault {
	digest := request.CallDigest(encoded)
	for i, signer := range call.Signers {
		for _, offered := range []*wire.Signature{given[i].Second.Alone(), given[i].First()} {
			known := bytes.Equal(offered.Signature, kept[i].Signature) || bytes.Equal(offered.Signature, kept[i].Second.GetSignature())
			if len(offered.Signature) == 0 || known {
				continue
			}
			good := l.stillGood(signer, call.Method, kept[i])
			has, gets := l.weigh(signer, call.Method, good), l.weigh(signer, call.Method, offered)
			isMaker := has == ofPairedDelegate || has != weightless && bytes.Equal(good.Signature, given[i].Second.GetSignature())
			approves := isMaker && gets >= has && good.Second == nil && !bytes.Equal(good.PublicKey, offered.PublicKey)
			if has != weightless && has >= gets && !approves {
				continue
			}
			l.meter.spent += signatureSteps
			claim := identity.Claim{Digest: request.SignerDigest(digest, i, 1), Signature: offered}
			if gets == weightless || !l.config.Verifier.Signatures([]identity.Claim{claim})[0] {
				return l.fault(contract.Unauthorized, reason.DraftSignature, signer)
			}
			maker := good.Second
			if approves {
				maker = good.AsSecond()
			}
			kept[i] = offered.First()
			kept[i].Second = maker
		}
	}
	return nil
}

// shown takes from an open draft the signatures of keys that have ended, and marks those that lack their second, so that its
// signers can see who must sign it yet. One key is enough for a rehearsal.
func (l *inbox) shown(d sharedDraft, outcome *wire.Outcome) *wire.SharedDraft {
	if request.Over(outcome) {
		return d.SharedDraft
	}
	for i, signer := range d.call.Signers {
		good := l.stillGood(signer, d.call.Method, d.Signatures[i])
		if good.Second == nil && l.weigh(signer, d.call.Method, good) == ofPairedDelegate {
			good.Second = &wire.Countersignature{}
		}
		d.Signatures[i], d.Rehearsal[i] = good, l.stillGood(signer, d.call.Method, d.Rehearsal[i]).First()
	}
	return d.SharedDraft
}
