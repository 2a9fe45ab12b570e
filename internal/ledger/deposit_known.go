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
// the history that the cut kept knows it, whatever its version. Heeding an old one of its own can only take something away.
//
// The tag is remembered apart. A faulty peer could otherwise pass an old deposit off as lost, by changing a part with no tag.

func knownDeposit(deposit *ledgerpb.Deposit, version uint64) *ledgerpb.KnownDeposit {
	short := func(contents []byte) uint64 {
		hash := identity.Hash("calltree known deposit", contents)
		return binary.BigEndian.Uint64(hash[:])
	}
	return &ledgerpb.KnownDeposit{Version: version, Tag: short(deposit.Tag), Whole: short(encode(deposit))}
}

// knownDeposits begins with the last one that was made in an earlier format.
func (l *cuts) knownDeposits() []*ledgerpb.KnownDeposit {
	if last := l.charter.Deposit; len(l.charter.KnownDeposits) == 0 && last != nil {
		return []*ledgerpb.KnownDeposit{knownDeposit(last, last.Version)}
	}
	return l.charter.KnownDeposits
}

// rememberDeposit notes that the ledger's own deposits take one into account from a version on.
func (l *cuts) rememberDeposit(deposit *ledgerpb.Deposit, version uint64) {
	if !l.has(rule.DepositsRemembered) {
		return
	}
	known := l.knownDeposits()
	l.charter.KnownDeposits = append(slices.Clip(known[max(len(known)+1-limits.KnownDeposits, 0):]), knownDeposit(deposit, version))
}

// lostParts reports whether a returned deposit may be from a lost block, and whether the part under its tag may be too.
func (v levelling) lostParts(deposit *ledgerpb.Deposit) (whole, tagged bool) {
	kept := v.Restart.KeptDeposit
	if later := deposit.Version > kept; later || !v.l.has(rule.DepositsRemembered) {
		return later, later
	}
	whole, tagged = true, true
	returned := knownDeposit(deposit, 0)
	for _, own := range v.l.knownDeposits() {
		if own.Version <= kept {
			whole, tagged = whole && own.Whole != returned.Whole, tagged && own.Tag != returned.Tag
		}
	}
	return whole, tagged
}
