// Package request makes and reads what clients sign: calls, queries and decrees.
//
// Parsing makes every check that needs no state, so the SDK, a validator's door and the ledger all refuse the same
// things in the same words. It leaves signatures as claims, to be verified in batches.
package request

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

// ValidName reports whether a name is 1 to 64 ASCII letters, digits, - or _.
func ValidName(name string) bool {
	if len(name) == 0 || len(name) > limits.NameBytes {
		return false
	}
	for i := range len(name) {
		switch c := name[i]; {
		case 'a' <= c && c <= 'z', 'A' <= c && c <= 'Z', '0' <= c && c <= '9', c == '-', c == '_':
		default:
			return false
		}
	}
	return true
}

// CheckName is ValidName with an error that says what the name was for.
func CheckName(what, name string) error {
	if !ValidName(name) {
		return fmt.Errorf("%s %.80q must be 1 to %d letters, digits, - or _", what, name, limits.NameBytes)
	}
	return nil
}

// CheckExpiry refuses a request that a ledger would have to remember for too long.
func CheckExpiry(now time.Time, expiresMs int64) error {
	if expiresMs > now.UnixMilli()+limits.LifetimeMs {
		return fmt.Errorf("the request expires more than %d hours ahead", limits.LifetimeMs/time.Hour.Milliseconds())
	}
	return nil
}

// SplitMethod takes ledger/contract.method apart.
func SplitMethod(full string) (ledger, contract, method string, ok bool) {
	ledger, rest, _ := strings.Cut(full, "/")
	contract, method, _ = strings.Cut(rest, ".")
	return ledger, contract, method, ValidName(ledger) && ValidName(contract) && ValidName(method)
}

// ReadingDigest is what a validator signs to report its clock.
func ReadingDigest(consortium []byte, ledger string, height uint64, timeMs int64) identity.Digest {
	return ReadingDigestIn(limits.Format, consortium, ledger, height, timeMs)
}

// ReadingDigestIn is ReadingDigest in any format from 2 on. Up to format 4 each has its own domain, since readings are what
// raised the format. Later ones keep that of format 4, so that a reading which is on its way at a switch stays good.
func ReadingDigestIn(format uint32, consortium []byte, ledger string, height uint64, timeMs int64) identity.Digest {
	domain := "calltree/v" + strconv.Itoa(int(min(format, limits.SharedFormat))) + "/reading"
	numbers := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, height), uint64(timeMs))
	return identity.Hash(domain, consortium, []byte(ledger), numbers)
}

// DigestOfReading is ReadingDigestIn, for a reading that may also say that disks are full.
func DigestOfReading(format uint32, consortium []byte, ledger string, reading *wire.Reading) identity.Digest {
	digest := ReadingDigestIn(format, consortium, ledger, reading.GetHeight(), reading.GetTimeMs())
	if rule.FullDisks.In(format) && reading.GetDiskFull() {
		return identity.Hash("calltree/v3/disk-full", digest[:])
	}
	return digest
}

// Addressed is the signed part of a request, which says what it is meant for.
type Addressed interface {
	untrusted.Generated
	GetVersion() uint32
	GetConsortium() []byte
}

// Open decodes the signed part of a request. It refuses one of another version or consortium, and one that holds anything
// which its signer may not have been shown.
func Open(what string, consortium, encoded []byte, body Addressed) error {
	return open(untrusted.Options{SmallParts: limits.QueryItems}, what, consortium, encoded, body)
}

func open(options untrusted.Options, what string, consortium, encoded []byte, body Addressed) error {
	inexact := options.UnmarshalExact(encoded, body)
	// A later version may have more fields, and is to be refused for its version.
	if inexact != nil {
		if err := options.Unmarshal(encoded, body); err != nil {
			return fmt.Errorf("the %s is malformed: %w", what, err)
		}
	}
	switch {
	case !limits.Readable(body.GetVersion()):
		return fmt.Errorf("the %s has format version %d, and only 1 to %d are understood", what, body.GetVersion(), limits.Version)
	case !bytes.Equal(body.GetConsortium(), consortium):
		return fmt.Errorf("the %s is meant for another consortium: %.8x, not %.8x", what, body.GetConsortium(), consortium)
	case inexact != nil:
		return fmt.Errorf("the %s is malformed: %w", what, inexact)
	}
	return nil
}

// OpenEnvelope decodes a request with its signatures, and refuses one that has been padded on its way. The envelope
// points into raw, which must not change afterwards.
func OpenEnvelope(what string, raw []byte, limit int, envelope untrusted.Generated) error {
	if len(raw) > limit {
		return fmt.Errorf("the signed %s has %d bytes, and the limit is %d", what, len(raw), limit)
	}
	if err := (untrusted.Options{SmallParts: 2 * limits.Signers, Borrow: true}).UnmarshalEnvelope(raw, envelope); err != nil {
		return fmt.Errorf("the signed %s is malformed: %w", what, err)
	}
	return nil
}

func wellFormed(signature *wire.Signature) bool {
	key := len(signature.GetPublicKey())
	return 0 < key && key <= identity.LongestKeyBytes && len(signature.GetSignature()) == identity.SignatureBytes &&
		signature.Second == nil
}
