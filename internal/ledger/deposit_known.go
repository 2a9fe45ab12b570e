package ledger

import (
	"encoding/binary"
	"slices"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A ledger that has been put back makes other deposits under the same versions. So a returned deposit is from a lost block unless
// the history that the cut kept knows it. Only one that is older than all that the ledger remembers goes by its version.
//
// The tag is remembered apart. A faulty peer could otherwise pass an old deposit off as lost, by changing a part with no tag.

func knownDeposit(deposit *ledgerpb.Deposit, version uint64) *ledgerpb.KnownDeposit {
	short := func(contents []byte) uint64 {
		hash := identity.Hash("calltree known deposit", contents)
		return binary.BigEndian.Uint64(hash[:])
	}
	return &ledgerpb.KnownDeposit{Version: version, Tag: short(deposit.Tag), Whole: short(encode(deposit))}
}

// rememberDeposit notes that the ledger's own deposits take one into account from a version on.
func (l *cuts) rememberDeposit(deposit *ledgerpb.Deposit, version uint64) {
	if !l.has(rule.DepositsRemembered) {
		return
	}
	known := l.charter.KnownDeposits
	if last := l.charter.Deposit; len(known) == 0 {
		known = append(known, &ledgerpb.KnownDeposit{})
		if last != nil {
			known[0] = knownDeposit(last, last.Version)
		}
	}
	l.charter.KnownDeposits = append(slices.Clip(known[max(len(known)+1-limits.KnownDeposits, 0):]), knownDeposit(deposit, version))
}

// lostParts reports whether a returned deposit may be from a lost block, and whether the part under its tag may be too.
func (v levelling) lostParts(deposit *ledgerpb.Deposit) (whole, tagged bool) {
	known, kept := v.l.charter.KnownDeposits, v.Restart.KeptDeposit
	if later := deposit.Version > kept; later || len(known) == 0 || deposit.Version < known[0].Version {
		return later, later
	}
	whole, tagged = true, true
	returned := knownDeposit(deposit, 0)
	for _, own := range known {
		if own.Version <= kept {
			whole, tagged = whole && own.Whole != returned.Whole, tagged && own.Tag != returned.Tag
		}
	}
	return whole, tagged
}
