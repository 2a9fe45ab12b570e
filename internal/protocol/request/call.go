package request

import (
	"bytes"
	"crypto"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

// ErrMethodName refuses a string that could name no method.
var ErrMethodName = errors.New("a method is written ledger/contract.method")

// Call is one well-formed attempt of a call.
type Call struct {
	*wire.Call
	Attempt uint32
	// Ledger is the root, which Method names.
	Ledger string
	Intent identity.Digest
	// Claims[i] is the signature of Signers[i], not yet verified. Calls that were signed in one batch have equal claims.
	// Any second signatures come after those.
	Claims []identity.Claim
	Nonce  []byte
	// Raw is the encoded SignedCall.
	Raw []byte
}

// ParseCall reads an encoded SignedCall, and keeps the slice. Arguments are left to the contract to judge.
func ParseCall(consortium, raw []byte) (*Call, error) {
	call, err := ParseLoggedCall(consortium, raw)
	if err == nil {
		err = CheckCurrent(call.Call)
	}
	if err != nil {
		return nil, err
	}
	return call, nil
}

// CheckCurrent refuses a call of format 1. The program that made it cannot read today's outcomes, so it would take a
// commit for a failure.
func CheckCurrent(call *wire.Call) error {
	if call.Version > limits.FirstVersion {
		return nil
	}
	return fmt.Errorf("the call is of format 1, which is no longer accepted: with an upgraded program, check the status of id %s, "+
		"and unless it has an outcome, prepare the call again with the same id", call.Id)
}

// ParseLoggedCall is ParseCall for a block from before format 3, which may have run a call of format 1.
func ParseLoggedCall(consortium, raw []byte) (*Call, error) {
	var signed wire.SignedCall
	if err := OpenEnvelope("call", raw, limits.RequestBytes, &signed); err != nil {
		return nil, err
	}
	body, err := OpenCall(consortium, signed.Call)
	if err != nil {
		return nil, err
	}
	if signed.Attempt == 0 {
		return nil, errors.New("attempts count from 1")
	}
	if len(signed.Nonce) != 0 && len(signed.Nonce) != limits.CallNonceBytes {
		return nil, fmt.Errorf("the nonce has %d bytes, and must have none or %d", len(signed.Nonce), limits.CallNonceBytes)
	}
	if len(signed.OpeningKey) > 0 {
		return nil, errors.New("the call still has the opening key of its draft, which must be left out when it is sent")
	}
	if len(signed.Signatures) != len(body.Signers) {
		return nil, fmt.Errorf("the call has %d signers and %d signatures", len(body.Signers), len(signed.Signatures))
	}
	digest := CallDigest(signed.Call)
	claims := make([]identity.Claim, len(body.Signers))
	for i, signature := range signed.Signatures {
		if !wellFormedPair(signature) {
			return nil, fmt.Errorf("the signature of %s is missing or malformed", body.Signers[i])
		}
		claims[i] = identity.Claim{Digest: SignerDigest(digest, i, signed.Attempt), Signature: signature}
	}
	if err := followPaths(claims, signed.Paths); err != nil {
		return nil, err
	}
	for i, signature := range signed.Signatures {
		if signature.Second != nil {
			claims = append(claims, SecondClaim(digest, i, signature.Second))
		}
	}
	call := &Call{Call: body, Attempt: signed.Attempt, Intent: Intent(body), Claims: claims, Raw: raw}
	call.Nonce = bytes.Clone(signed.Nonce)
	call.Ledger, _, _, _ = SplitMethod(body.Method)
	return call, nil
}

// followPaths turns each claim about a call into one about the batch that the call was signed in.
func followPaths(claims []identity.Claim, paths [][]byte) error {
	if len(paths) == 0 {
		return nil
	}
	if len(paths) != len(claims) || !slices.ContainsFunc(paths, func(path []byte) bool { return len(path) > 0 }) {
		return errors.New("the call must have no paths, or else one for each signer of which some are not empty")
	}
	for i, path := range paths {
		var ok bool
		claims[i].Digest, ok = identity.BatchRoot(claims[i].Digest, path)
		if !ok {
			return fmt.Errorf("a path has %d bytes, which no batch of up to %d calls gives", len(path), identity.BatchSize)
		}
	}
	return nil
}

// OpenCall reads and checks an encoded Call that may not be signed yet.
func OpenCall(consortium, encoded []byte) (*wire.Call, error) {
	// The fields share one copy, so that a ledger which keeps them does not keep the block that they came in.
	call := new(wire.Call)
	options := untrusted.Options{SmallParts: limits.QueryItems, Borrow: true}
	if err := open(options, "call", consortium, bytes.Clone(encoded), call); err != nil {
		return nil, err
	}
	call.Args, call.SealingKey, call.Cut = slices.Clip(call.Args), slices.Clip(call.SealingKey), slices.Clip(call.Cut)
	if err := CheckCall(call); err != nil {
		return nil, err
	}
	return call, nil
}

// CheckCall refuses a call with a bad name, or one that is past a limit.
func CheckCall(call *wire.Call) error {
	if _, _, _, ok := SplitMethod(call.Method); !ok {
		return fmt.Errorf("%w, not %.200q", ErrMethodName, call.Method)
	}
	switch {
	case len(call.Args) > limits.ArgsBytes:
		return fmt.Errorf("the arguments have %d bytes, and the limit is %d", len(call.Args), limits.ArgsBytes)
	case len(call.Signers) == 0 || len(call.Signers) > limits.Signers:
		return fmt.Errorf("the call has %d signers, and must have 1 to %d", len(call.Signers), limits.Signers)
	case call.ExpiresMs <= 0:
		return errors.New("the call has no expiry")
	case call.PreparedMs < 0 || call.PreparedMs > call.ExpiresMs:
		return errors.New("the call expires before it was prepared")
	case call.DeadlineMs > limits.DeadlineMs:
		return fmt.Errorf("the deadline is %d ms, and the limit is %d", call.DeadlineMs, limits.DeadlineMs)
	case len(call.SealingKey) > 0 && (!call.DryRun || len(call.SealingKey) != limits.SealingKeyBytes):
		return fmt.Errorf("only a dry run has a sealing key, which has %d bytes", limits.SealingKeyBytes)
	case len(call.Cut) > 0 && len(call.Cut) != len(identity.Digest{}):
		return fmt.Errorf("the digest of the call's cut has %d bytes, and must have %d", len(call.Cut), len(identity.Digest{}))
	}
	for i, signer := range call.Signers {
		if err := CheckName("signer", signer); err != nil {
			return err
		}
		if slices.Contains(call.Signers[:i], signer) {
			return fmt.Errorf("signer %s is named twice", signer)
		}
	}
	return CheckID(call.Id)
}

// CallDigest identifies an encoded Call.
func CallDigest(encoded []byte) identity.Digest {
	return identity.Hash("calltree/v1/call", encoded)
}

// SignerDigest is what the signer in a given place signs. Only the first, the submitter, signs each attempt.
func SignerDigest(call identity.Digest, place int, attempt uint32) identity.Digest {
	if place > 0 {
		return call
	}
	return identity.Hash("calltree/v1/attempt", call[:], binary.BigEndian.AppendUint32(nil, attempt))
}

// Intent tells two calls with one id apart. It leaves out expiry, deadline, cut and the contract's version, so that a call
// which is signed afresh, even after an upgrade or a cut, is answered with the outcome that it already has.
func Intent(call *wire.Call) identity.Digest {
	dryRun := []byte{0}
	if call.DryRun {
		dryRun[0] = 1
	}
	return identity.Hash("calltree/v1/intent", []byte(call.Method), call.Args, []byte(strings.Join(call.Signers, ",")), dryRun)
}

// SignCall returns an encoded SignedCall, given one key for each signer in order.
func SignCall(call *wire.Call, attempt uint32, keys ...crypto.Signer) ([]byte, error) {
	encoded, err := proto.Marshal(call)
	if err != nil {
		return nil, err
	}
	agreed := CallDigest(encoded)
	signatures := make([]*wire.Signature, len(keys))
	for i, key := range keys {
		if signatures[i], err = identity.Sign(key, SignerDigest(agreed, i, attempt)); err != nil {
			return nil, err
		}
	}
	return proto.Marshal(&wire.SignedCall{Call: encoded, Attempt: attempt, Signatures: signatures})
}

// Fields of a SignedCall.
const (
	signaturesField = 3
	pathsField      = 4
	nonceField      = 5
	openingKeyField = 6
)

var (
	nonceHead    = fieldHead(nonceField, limits.CallNonceBytes)
	noNonce      = fieldHead(nonceField, 0)
	noOpeningKey = fieldHead(openingKeyField, 0)
)

func fieldHead(field protowire.Number, size uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.BytesType), size)
}

// WithNonce adds a nonce to an encoded SignedCall that has none.
func WithNonce(signed, nonce []byte) []byte {
	return slices.Concat(signed, nonceHead, nonce)
}

// WithoutNonce cuts off an encoded SignedCall what nobody has signed and anyone may vary: a well-formed nonce, and the
// empty fields that an encoder may write out. It returns anything else whole. What it is given is therefore a valid request
// exactly if what it returns is.
func WithoutNonce(signed []byte) []byte {
	const mostFields = 2 + 2*limits.Signers // before the nonce: the call, its attempt, and a signature and a path for each signer
	var last protowire.Number
	for rest, fields := signed, 0; len(rest) > 0 && fields <= mostFields; fields++ {
		if (last == signaturesField || last == pathsField) && unsigned(rest) {
			return signed[:len(signed)-len(rest)]
		}
		if protowire.Type(rest[0]&7) == protowire.StartGroupType { // It could hold any number of fields.
			break
		}
		number, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			break
		}
		last, rest = number, rest[size:]
	}
	return signed
}

// unsigned reports whether the end of a SignedCall is no more than a nonce and an empty opening key.
func unsigned(end []byte) bool {
	if size := len(nonceHead) + limits.CallNonceBytes; len(end) >= size && bytes.HasPrefix(end, nonceHead) {
		end = end[size:]
	} else {
		end = bytes.TrimPrefix(end, noNonce)
	}
	return len(bytes.TrimPrefix(end, noOpeningKey)) == 0
}
