// Package cut reads, writes and signs the file by which operators start a ledger again after a loss. The ledger drafts it, and
// package certify follows it.
package cut

import (
	"bytes"
	"crypto"
	"errors"
	"fmt"
	"math/bits"
	"os"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// ErrNotACut is for a file of another kind.
var ErrNotACut = errors.New("it is not the file of a cut")

// ErrEnough refuses a further signature, since every validator must start from the very same file.
var ErrEnough = errors.New("the cut has all the signatures that it needs")

// Supersede is the way out when rival cuts have been entered or accepted.
const Supersede = "its operators must draft another cut, with `recover --supersede FILE` for each that it has not entered"

// Read checks only that a file holds a cut.
func Read(path string) (*wire.Succession, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s := new(wire.Succession)
	if protojson.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), s) != nil || s.Version != limits.Version || Of(s) == nil {
		return nil, fmt.Errorf("%s: %w", path, ErrNotACut)
	}
	return s, nil
}

// Write replaces a file.
func Write(path string, s *wire.Succession) error {
	text, err := Marshal(s)
	if err != nil {
		return err
	}
	return durable.Replace(path, text, 0o644)
}

// Marshal returns the contents of a cut's file.
func Marshal(s *wire.Succession) ([]byte, error) {
	text, err := protojson.MarshalOptions{Multiline: true}.Marshal(s)
	return append(text, '\n'), err
}

// Certificate returns the last handover, which is the cut, or nil.
func Certificate(s *wire.Succession) *wire.Certificate {
	if n := len(s.GetHandovers()); n > 0 {
		return s.Handovers[n-1]
	}
	return nil
}

// Of returns the cut's header, unchecked, or nil if the last handover is none. The last block that it keeps is one below it.
func Of(s *wire.Succession) *wire.Header {
	header, err := anchor.Decode(Certificate(s).GetHeader())
	if err != nil || header.Cut == nil {
		return nil
	}
	return header.Header
}

// Latest returns the file of the last cut among some handovers, or nil, and those that come after it.
func Latest(handovers []*wire.Certificate) (file *wire.Succession, later []*wire.Certificate) {
	for n := len(handovers); n > 0; n-- {
		if file := (&wire.Succession{Version: limits.Version, Handovers: handovers[:n:n]}); Of(file) != nil {
			return file, handovers[n:]
		}
	}
	return nil, handovers
}

// ByLedger divides the handovers of several ledgers, which lie end to end in a proposal.
func ByLedger(s *wire.Succession) (parts []*wire.Succession) {
	var last string
	for _, handover := range s.GetHandovers() {
		header, _ := anchor.Decode(handover.GetHeader()) // Whoever follows a malformed one refuses it.
		if ledger := header.GetLedger(); len(parts) == 0 || ledger != last {
			parts, last = append(parts, &wire.Succession{Version: s.Version}), ledger
		}
		parts[len(parts)-1].Handovers = append(parts[len(parts)-1].Handovers, handover)
	}
	return parts
}

// Name is short enough to compare by voice. It does not depend on the signatures.
func Name(header []byte) string {
	digest := certify.CutDigest(header)
	return fmt.Sprintf("%x", digest[:8])
}

// Draft is a cut that is sound, but that may lack signatures.
type Draft struct {
	*wire.Header
	File *wire.Succession
	// Ending are the validators of the epoch that it ends, and Signed the seats of those that have signed.
	Ending *wire.ValidatorSet
	Signed []int
}

// Open follows a file from a trusted set of its ledger, such as the first.
func Open(c certify.CutChecker, consortium []byte, trusted *wire.ValidatorSet, s *wire.Succession) (*Draft, error) {
	if Of(s) == nil {
		return nil, ErrNotACut
	}
	header, err := certify.ParseHeader(consortium, trusted.GetLedger(), Certificate(s).Header)
	if err != nil {
		return nil, err
	}
	d := &Draft{Header: header, File: s}
	if err := CheckClaim(header); err != nil {
		return nil, err
	}
	if d.Ending, err = certify.FollowCuts(c, consortium, trusted, s.Handovers[:len(s.Handovers)-1]); err != nil {
		return nil, err
	}
	if err := certify.CheckCut(c, d.Ending, header); err != nil {
		return nil, err
	}
	d.Signed, err = certify.CutSigners(c, d.Ending, Certificate(s))
	return d, err
}

// CheckClaim refuses a cut of format 7 that says that nothing is missing. A majority is too few to know that.
func CheckClaim(header *wire.Header) error {
	if header.Cut.GetWhole() && rule.NoCutIsWhole.In(header.Format()) {
		return errors.New("the cut says that no block is missing, which its signers cannot know")
	}
	return nil
}

// Missing is how many more must sign.
func (d *Draft) Missing() int { return max(certify.Majority(d.Ending)-len(d.Signed), 0) }

// CheckSuccessors refuses a next set that no operator should sign. Anyone can make a BLS key for another's node key, and the
// drafter would then hold the share of a validator that seems to stay.
func (d *Draft) CheckSuccessors() error {
	if d.Next.Scheme != d.Ending.Scheme {
		return errors.New("the cut changes the scheme of the ledger's certificates")
	}
	for _, v := range d.Next.Validators {
		if seat := d.Ending.Seat(v.NodeKey); seat >= 0 && !bytes.Equal(v.BlsKey, d.Ending.Validators[seat].BlsKey) {
			return fmt.Errorf("the cut keeps the node key of %s with another BLS key: a validator that has lost either needs two new keys",
				d.Ending.Validators[seat].Name)
		}
	}
	return nil
}

// Sign adds a node key's signature to the file, unless it is there already.
func (d *Draft) Sign(key crypto.Signer) error {
	if err := d.CheckSuccessors(); err != nil {
		return err
	}
	signed := Certificate(d.File)
	signature, err := identity.Sign(key, certify.CutDigest(signed.Header))
	if err != nil {
		return err
	}
	seat := d.Ending.Seat(signature.PublicKey)
	switch {
	case seat < 0:
		return fmt.Errorf("this key has no seat in epoch %d of %s, which the cut ends", d.Epoch, d.Ledger)
	case slices.Contains(d.Signed, seat):
		return nil
	case d.Missing() == 0:
		return ErrEnough
	}
	before := bits.OnesCount32(signed.Signers & (1<<seat - 1))
	signed.Signature = slices.Insert(signed.Signature, before*len(signature.Signature), signature.Signature...)
	signed.Signers |= 1 << seat
	d.Signed = slices.Insert(d.Signed, before, seat)
	return nil
}

// Summary says what a cut keeps and what it admits, a sentence on each line.
func Summary(encoded []byte, h *wire.Header) string {
	admits := "BLOCKS MAY BE MISSING: whatever the ledger confirmed after that is undone, including any change of key."
	if h.Cut.Whole {
		admits = "Nothing is missing, by the word of its signers. That is no proof, so verify receipts."
	}
	if h.PartedAt() < h.Height {
		admits += fmt.Sprintf("\nIt gives up another history, which may differ from block %d on.", h.PartedAt())
	}
	return fmt.Sprintf("Cut %s ends epoch %d of %s, and keeps its blocks up to %d, of %s.\n%s",
		Name(encoded), h.Epoch, h.Ledger, h.Height-1, time.UnixMilli(h.TimeMs).UTC().Format(time.RFC3339), admits)
}

// Describe says all that its signers agree to.
func (d *Draft) Describe() string {
	lines := []string{Summary(Certificate(d.File).Header, d.Header)}
	if !d.Cut.Whole {
		lines = append(lines, "Peers name the lost deals that they have applied, but none from before they switched to format 5, "+
			"or older than their retention of ids. Only calls with a new UUIDv7 then run, until `propose reconciled`.")
	}
	for seat, v := range d.Next.Validators {
		if d.Ending.Seat(v.NodeKey) != seat || !proto.Equal(v, d.Ending.Validators[seat]) {
			lines = append(lines, fmt.Sprintf("Seat %d goes to %s at %s, with node key %x. Clients reach it at %s.",
				seat, v.Name, v.PeerAddress, v.NodeKey, v.ApiAddress))
		}
	}
	if d.Next.Seats() != d.Ending.Seats() {
		lines = append(lines, fmt.Sprintf("The ledger goes from %d seats to %d.", d.Ending.Seats(), d.Next.Seats()))
	}
	for _, key := range d.Cut.Barred {
		if len(key) != len(Call{}) {
			lines = append(lines, fmt.Sprintf("The member's key %x is barred.", key))
		}
	}
	if calls := BarredCalls(d.Cut); len(calls) > 0 {
		lines = append(lines, fmt.Sprintf("Calls that stay rejected or withdrawn, by the drafter's receipts: %d.", len(calls)))
	}
	names := make([]string, len(d.Signed))
	for i, seat := range d.Signed {
		names[i] = d.Ending.Validators[seat].Name
	}
	return strings.Join(append(lines, fmt.Sprintf("It has %d of the %d signatures that it needs: %v.",
		len(names), certify.Majority(d.Ending), names)), "\n")
}

// FitsFormat reports whether a ledger of some format can follow the cuts among some handovers. That goes by its own format, and
// not the cuts', since its validators may run the release that ended with that format.
func FitsFormat(format uint32, handovers []*wire.Certificate) bool {
	return rule.FinalBlocksKept.In(format) || !slices.ContainsFunc(handovers, func(handover *wire.Certificate) bool {
		terms := Of(&wire.Succession{Handovers: []*wire.Certificate{handover}}).GetCut()
		return len(terms.GetUncertified()) > 0 && !terms.GetWhole() || len(terms.GetSites()) > 0
	})
}
