package client

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/sealed"
	"harbourline.example/calltree/wire"
)

// DraftLifetime is how long a prepared call is valid, unless it says otherwise.
const DraftLifetime = 24 * time.Hour

// clockTolerance is how far the clock of whoever prepared a call may be ahead of a signer's.
const clockTolerance = time.Minute

// Draft is a call that passes from party to party for signing, with no network. It is submitted as Call.Draft.
type Draft struct {
	call    *wire.Call
	encoded []byte
	// One for each signer, empty until that one signs. The submitter's is for the first attempt.
	signatures []*wire.Signature
	// openingKey opens what a dry run would hold on other ledgers. It goes with the draft, and never to a validator.
	openingKey []byte
}

// Prepare returns a draft that nobody has signed. Of the signers it uses only the names. It needs no connection.
//
// The draft names the root's latest cut that the Trust has accepted, and does not start after any later one.
//
// The draft binds the version of the root's contract: the one that the call names, or else the contract's first.
// If that has been replaced when the draft is submitted, it is refused. [Client.ContractVersion] asks which is active.
func (c *Client) Prepare(call Call) (*Draft, error) {
	return prepare(c.Trust().Consortium(), c.cutOf(call), call)
}

// Prepare is [Client.Prepare] for one who has no Trust. The draft names no cut, so a root that has had one refuses it.
func Prepare(consortium []byte, call Call) (*Draft, error) { return prepare(consortium, nil, call) }

func prepare(consortium, cut []byte, call Call) (*Draft, error) {
	if call.Expires.IsZero() {
		call.Expires = time.Now().Add(DraftLifetime)
	}
	if call.ContractVersion != 0 {
		return newDraft(consortium, cut, call, 0)
	}
	return newDraft(consortium, cut, call, min(time.Now().UnixMilli(), call.Expires.UnixMilli()))
}

func newDraft(consortium, cut []byte, call Call, preparedMs int64) (*Draft, error) {
	body, err := call.body(consortium)
	if err != nil {
		return nil, err
	}
	body.PreparedMs, body.Cut = preparedMs, cut
	d := &Draft{call: body, signatures: make([]*wire.Signature, len(body.Signers))}
	if body.DryRun {
		var secret sealed.Secret
		rand.Read(secret[:])
		d.openingKey, body.SealingKey = secret[:], sealed.PublicKey(secret)
	}
	if d.encoded, err = body.MarshalVT(); err != nil {
		return nil, err
	}
	return d, nil
}

// ParseDraft reads what Marshal wrote, and checks that the signatures so far are for this very call. Whether their
// keys are the members' own is for the ledger to say.
func ParseDraft(consortium, file []byte) (*Draft, error) {
	var signed wire.SignedCall
	if request.OpenEnvelope("call", bytes.Clone(file), limits.RequestBytes, &signed) != nil || len(signed.Call) == 0 {
		return nil, errors.New("not a prepared call")
	}
	body, err := request.OpenCall(consortium, signed.Call)
	if err != nil {
		return nil, err
	}
	if len(signed.Signatures) != len(body.Signers) {
		return nil, fmt.Errorf("the call has %d signers and room for %d signatures", len(body.Signers), len(signed.Signatures))
	}
	d := &Draft{call: body, encoded: signed.Call, signatures: signed.Signatures, openingKey: signed.OpeningKey}
	for i, signature := range d.signatures {
		first := identity.Claim{Digest: request.SignerDigest(d.Digest(), i, 1), Signature: signature}
		if d.signed(i) && !first.Valid() ||
			signature.Second.SizeVT() > 0 && !request.SecondClaim(d.Digest(), i, signature.Second).Valid() {
			return nil, fmt.Errorf("the signature of %s does not match: the call has been changed since", body.Signers[i])
		}
	}
	return d, nil
}

// Marshal returns the draft as an encoded SignedCall.
func (d *Draft) Marshal() ([]byte, error) {
	return proto.Marshal(&wire.SignedCall{Call: d.encoded, Attempt: 1, Signatures: d.signatures, OpeningKey: d.openingKey})
}

// Call returns a copy of what the parties are asked to agree on.
func (d *Draft) Call() *wire.Call { return proto.CloneOf(d.call) }

// Digest identifies what is signed, so that the parties can compare drafts.
func (d *Draft) Digest() identity.Digest { return request.CallDigest(d.encoded) }

// Missing returns the names of those who have yet to sign. In a draft from the inbox, that includes any who lack a second key.
func (d *Draft) Missing() []string {
	var names []string
	for i, name := range d.call.Signers {
		if !d.signed(i) || d.lacksSecond(i) {
			names = append(names, name)
		}
	}
	return names
}

// Sign adds one party's signature, and needs no connection. Once all have signed, whoever has the draft can submit its first
// attempt. It refuses a draft that does not name the latest cut which the Trust has accepted, or whose id the Trust bars.
// It replaces what the party has signed with another key, unless the inbox has said that that wants a second.
func (c *Client) Sign(signer Signer, draft *Draft) error { return c.signOffline(signer, draft, false) }

// Countersign is Sign for a signature beside the one that another key of the same party has made, as a paired [Delegate] needs.
// Either of the two keys can then submit the draft, and retry it.
func (c *Client) Countersign(signer Signer, draft *Draft) error {
	return c.signOffline(signer, draft, true)
}

func (c *Client) signOffline(signer Signer, draft *Draft, second bool) error {
	if err := cmp.Or(c.checkMaySign(draft), c.checkLatestCut(draft)); err != nil {
		return err
	}
	return draft.sign(signer, second)
}

// Sign is [Client.Sign] for one who has no Trust, and so has accepted no cut. It refuses a draft that names one.
func (d *Draft) Sign(signer Signer) error { return d.signUncut(signer, false) }

// Countersign is [Client.Countersign] for one who has no Trust. It too refuses a draft that names a cut.
func (d *Draft) Countersign(signer Signer) error { return d.signUncut(signer, true) }

func (d *Draft) signUncut(signer Signer, second bool) error {
	if len(d.call.Cut) > 0 {
		return fmt.Errorf("the draft names cut %.8x of %s, so it is signed with Client.Sign, which checks that", d.call.Cut, d.ledger())
	}
	return d.sign(signer, second)
}

func (d *Draft) sign(signer Signer, second bool) error {
	if err := request.CheckCurrent(d.call); err != nil {
		return err
	}
	i, err := d.place(signer)
	if err != nil {
		return err
	}
	signature, err := identity.Sign(signer.Key, request.SignerDigest(d.Digest(), i, 1))
	if err != nil {
		return err
	}
	signature = beside(signature, d.signatures[i], second)
	if second && signature.Second.SizeVT() == 0 {
		return fmt.Errorf("no other key has signed for %s, so there is nothing to countersign", signer.Name)
	}
	d.signatures[i] = signature
	return nil
}

// beside returns a fresh signature with what it keeps of the party's earlier ones. Unless it pairs, that is only ever the other
// key of a pair that it is in.
func beside(fresh, earlier *wire.Signature, pairs bool) *wire.Signature {
	second := earlier.GetSecond()
	isFirst := bytes.Equal(earlier.GetPublicKey(), fresh.PublicKey)
	inPair := isFirst || second != nil && (second.SizeVT() == 0 || bytes.Equal(second.PublicKey, fresh.PublicKey))
	switch others := colleagues(earlier, fresh.PublicKey); {
	case len(others) > 0 && (pairs || inPair):
		second = others[0].AsSecond()
	case !isFirst:
		second = nil
	}
	if second == nil {
		return fresh
	}
	return &wire.Signature{PublicKey: fresh.PublicKey, Signature: fresh.Signature, Second: second}
}

// SignedBy reports whether a party has signed with that very key.
func (d *Draft) SignedBy(signer Signer) bool {
	i, err := d.place(signer)
	if err != nil {
		return false
	}
	public, err := identity.PublicKey(signer.Key)
	first, second := d.signatures[i].GetPublicKey(), d.signatures[i].GetSecond().GetPublicKey()
	return err == nil && (bytes.Equal(public, first) || bytes.Equal(public, second))
}

func (d *Draft) lacksSecond(i int) bool {
	second := d.signatures[i].GetSecond()
	return second != nil && second.SizeVT() == 0
}

func (d *Draft) place(signer Signer) (int, error) {
	i := slices.Index(d.call.Signers, signer.Name)
	if i < 0 {
		return 0, fmt.Errorf("%.80q is not one of the call's signers, %v", signer.Name, d.call.Signers)
	}
	if prepared := time.UnixMilli(d.call.PreparedMs); time.Until(prepared) > clockTolerance {
		return 0, fmt.Errorf("the call is dated %s, which has not come, so it binds no version of its contract", prepared.UTC())
	}
	return i, signer.check()
}

func (s Signer) check() error {
	if s.Key == nil {
		return fmt.Errorf("signer %.80q has no key", s.Name)
	}
	return request.CheckName("signer", s.Name)
}

func (d *Draft) signed(i int) bool { return len(d.signatures[i].GetSignature()) > 0 }

func (d *Draft) ledger() string {
	ledger, _, _, _ := request.SplitMethod(d.call.Method)
	return ledger
}

func (d *Draft) clone() *Draft {
	return &Draft{call: d.call, encoded: d.encoded, signatures: slices.Clone(d.signatures), openingKey: d.openingKey}
}

func (d *Draft) checkConsortium(consortium []byte) error {
	if !bytes.Equal(d.call.Consortium, consortium) {
		return errors.New("the call was prepared for another consortium")
	}
	return nil
}
