package certify

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Checker is the part of a Verifier that following a ledger needs. A simulator supplies a cheaper one.
type Checker interface {
	Certificates([]Claim) []bool
	Validator(*wire.Validator) error
}

// ParseHeader decodes a header that is not yet trusted, and refuses one of another version, consortium or ledger.
func ParseHeader(consortium []byte, ledger string, encoded []byte) (*wire.Header, error) {
	header := new(wire.Header)
	if err := request.Open("header", consortium, encoded, header); err != nil {
		return nil, err
	}
	if header.Ledger != ledger {
		return nil, fmt.Errorf("the header is from ledger %.80q, not %s", header.Ledger, ledger)
	}
	return header, nil
}

// Later returns the higher of two checked certificates of one ledger, or else the first. Either may be nil.
func Later(a, b *wire.Certificate) *wire.Certificate {
	height := func(c *wire.Certificate) uint64 {
		var header wire.Header
		_ = proto.Unmarshal(c.GetHeader(), &header)
		return header.Height
	}
	if b != nil && (a == nil || height(b) > height(a)) {
		return b
	}
	return a
}

// Open returns a certificate's header if a quorum of the set signed it, for the set's own ledger and epoch.
func Open(c Checker, consortium []byte, set *wire.ValidatorSet, certificate *wire.Certificate) (*wire.Header, error) {
	header, err := ParseHeader(consortium, set.Ledger, certificate.GetHeader())
	if err != nil {
		return nil, err
	}
	if header.Cut != nil {
		return nil, &CutError{header}
	}
	if header.Epoch != set.Epoch {
		return nil, fmt.Errorf("the header is from epoch %d of %s, not epoch %d", header.Epoch, set.Ledger, set.Epoch)
	}
	if !c.Certificates([]Claim{{Set: set, Certificate: certificate}})[0] {
		return nil, fmt.Errorf("the header is not signed by %d validators of %s in epoch %d", set.Quorum(), set.Ledger, set.Epoch)
	}
	return header, nil
}

// Follow returns the set that the handovers lead to from a trusted one, passing over those of earlier epochs. With an
// error, it returns the last set that it reached. Each set is checked, so that no ledger can break those who follow it.
func Follow(c Checker, consortium []byte, set *wire.ValidatorSet, handovers []*wire.Certificate) (*wire.ValidatorSet, error) {
	return FollowIn(limits.Format, c, consortium, set, handovers)
}

// FollowIn is Follow for a ledger in some format, which goes no further than a set of a size that the format lacks.
func FollowIn(
	format uint32, c Checker, consortium []byte, set *wire.ValidatorSet, handovers []*wire.Certificate,
) (*wire.ValidatorSet, error) {
	for _, handover := range handovers {
		header, err := ParseHeader(consortium, set.Ledger, handover.GetHeader())
		if err != nil {
			return set, err
		}
		if header.Cut != nil && (header.Epoch >= set.Epoch || !rule.Cuts.In(format)) {
			return set, &CutError{header}
		}
		if header.Epoch < set.Epoch {
			continue
		}
		next := header.Next
		if next.GetLedger() != set.Ledger || next.GetEpoch() != header.Epoch+1 {
			return set, errors.New("the handover does not name the next epoch's validators")
		}
		if _, err := Open(c, consortium, set, handover); err != nil {
			return set, fmt.Errorf("handover: %w", err)
		}
		if err := checkSet(format, c, next, set); err != nil {
			return set, fmt.Errorf("handover: %w", err)
		}
		if err := checkNewcomers(header, set); err != nil {
			return set, fmt.Errorf("handover: %w", err)
		}
		set = next
	}
	return set, nil
}

// Fitting returns the first handovers that fit in a message with room for so many bytes. Each names every seat, so the largest
// of 31 seats take five times the room of those of seven.
func Fitting(handovers []*wire.Certificate, bytes int) []*wire.Certificate {
	const framing = 8
	for n, handover := range handovers {
		bytes -= handover.SizeVT() + framing
		if bytes < 0 {
			return handovers[:n:n]
		}
	}
	return handovers
}

// checkNewcomers spares the addresses that were seated under format 1, which had no rule for them.
func checkNewcomers(handover *wire.Header, old *wire.ValidatorSet) error {
	for seat, validator := range handover.Next.Validators {
		if handover.Version > limits.FirstVersion && !stays(validator, seat, old, handover.Next) {
			if err := CheckAddresses(validator); err != nil {
				return err
			}
		}
	}
	return nil
}

// stays reports whether the validator in a seat of the next set had that seat in the old one. When the size changes, it may
// have had another.
func stays(validator *wire.Validator, seat int, old, next *wire.ValidatorSet) bool {
	if old.Seats() != next.Seats() {
		seat = old.Seat(validator.GetNodeKey())
	}
	return seat >= 0 && proto.Equal(validator, old.Validators[seat])
}

// CheckSet refuses a set unless it names a ledger and a scheme, and seats 4 to 31 sound and distinct validators.
func CheckSet(c Checker, set *wire.ValidatorSet) error { return CheckSetIn(limits.Format, c, set) }

// CheckSetIn is CheckSet for a ledger in some format.
func CheckSetIn(format uint32, c Checker, set *wire.ValidatorSet) error {
	return checkSet(format, c, set, nil)
}

// CheckSize refuses a set with too few or too many validators.
func CheckSize(set *wire.ValidatorSet) error {
	if seats := set.Seats(); seats < limits.FewestSeats || seats > limits.MostSeats {
		return fmt.Errorf("ledger %s has %d validators, and needs %d to %d",
			set.GetLedger(), seats, limits.FewestSeats, limits.MostSeats)
	}
	return nil
}

// checkSet spares the validators that are known to be sound their proofs of possession, which take a pairing each.
func checkSet(format uint32, c Checker, set, sound *wire.ValidatorSet) error {
	if err := request.CheckName("ledger", set.GetLedger()); err != nil {
		return err
	}
	if set.Scheme != wire.Scheme_SCHEME_BLS && set.Scheme != wire.Scheme_SCHEME_ED25519 {
		return fmt.Errorf("ledger %s names no known certificate scheme", set.Ledger)
	}
	if !rule.AnySize.In(format) && set.Seats() != limits.FixedSeats {
		return fmt.Errorf("ledger %s has %d validators, and needs %d in format %d", set.Ledger, set.Seats(), limits.FixedSeats, format)
	}
	if err := CheckSize(set); err != nil {
		return err
	}
	for seat, validator := range set.Validators {
		if !stays(validator, seat, sound, set) {
			if err := c.Validator(validator); err != nil {
				return fmt.Errorf("ledger %s, seat %d: %w", set.Ledger, seat, err)
			}
		}
		for earlier, other := range set.Validators[:seat] {
			if validator.Name == other.Name || string(validator.NodeKey) == string(other.NodeKey) ||
				len(other.BlsKey) > 0 && string(validator.BlsKey) == string(other.BlsKey) {
				return fmt.Errorf("ledger %s: seats %d and %d share a name or a key", set.Ledger, earlier, seat)
			}
		}
	}
	return nil
}
