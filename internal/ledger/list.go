package ledger

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A page of a listing looks at keys in order until it has done its share of a block's work, so it may end at a key that its
// reader must not learn. Its cursor is therefore encrypted, under a key that only this ledger's validators have. A reader
// cannot begin at a key of its own choice either, and the share is drawn at random. Otherwise, whether a page reached the
// end would count the hidden keys after any place exactly, and a search would spell them out.

const (
	cursorSecretKey   = "#c"
	cursorSecretBytes = 32
	// A cursor's key is padded to a multiple of this, to hide its length.
	cursorPadding = 64
)

// list answers with the next keys that a member may read.
func (l *queries) list(member string, asked *wire.ListQuery) *wire.Answer {
	prefixes := l.prefixesUnder(asked.Prefix)
	if len(prefixes) == 0 {
		name, _, _ := strings.Cut(asked.Prefix, "/")
		return &wire.Answer{Fault: l.fault(contract.NotFound, reason.NoContract, l.name, name)}
	}
	listing := appendField(appendField(nil, member), asked.Prefix)
	after, ok := l.openCursor(asked.Cursor, listing)
	if !ok {
		return &wire.Answer{Fault: l.fault(contract.Invalid, reason.BadListCursor)}
	}
	end := l.endOfPage()
	page, room, full := new(wire.ListPage), limits.ListPageBytes, false
	var failure *wire.Fault
	for _, prefix := range prefixes {
		l.store.Scan(prefix, after, func(key string, stored []byte) bool {
			value := hold.Value(stored)
			p := l.askAbout(member, key, func() hold.Value { return value })
			if p.failure != "" && (!asked.SkipUnjudged || !l.has(rule.UnjudgedKeysSkipped)) {
				failure = l.withheld(member, key, p, reason.ReadBarred)
				return false
			}
			if p.allowed {
				entry := &wire.StateEntry{Key: key, Json: bytes.Clone(value.JSON()), Balance: asked.Kinds && value.IsBalance()}
				page.Entries, room = append(page.Entries, entry), room-entry.SizeVT()
			}
			l.meter.spent += operationSteps + len(stored)/replayedBytesPerStep
			full = l.meter.spent >= end || room <= 0 || len(page.Entries) == cmp.Or(int(asked.Limit), limits.ListPageKeys)
			if full {
				after = key
			}
			return !full
		})
		if failure != nil {
			return &wire.Answer{Fault: failure}
		}
		if full {
			page.Cursor = l.sealCursor(after, listing)
			break
		}
	}
	return &wire.Answer{Page: page}
}

// endOfPage returns the count of the block's work at which a page ends.
func (l *queries) endOfPage() int {
	quarter := l.meter.budget/4 + 1
	return l.meter.spent + quarter + int(l.random.Uint64()%uint64(quarter))
}

// prefixesUnder splits a prefix by the contracts that it covers, in the order of their keys.
func (l *queries) prefixesUnder(prefix string) (prefixes []string) {
	for _, active := range l.charter.Contracts {
		if base := active.Name + "/"; strings.HasPrefix(base, prefix) || strings.HasPrefix(prefix, base) {
			prefixes = append(prefixes, max(base, prefix))
		}
	}
	slices.Sort(prefixes)
	return prefixes
}

// cursorCipher draws the ledger's secret when that is first needed.
func (l *queries) cursorCipher() cipher.AEAD {
	secret := l.store.Get(cursorSecretKey)
	if secret == nil {
		secret = l.randomBytes(cursorSecretBytes)
		l.store.Set(cursorSecretKey, secret)
	}
	block, _ := aes.NewCipher(secret) // The key has a valid size.
	sealer, _ := cipher.NewGCM(block) // So has the block.
	return sealer
}

// sealCursor ties a place to one member's listing of one prefix.
func (l *queries) sealCursor(after string, listing []byte) []byte {
	sealer := l.cursorCipher()
	nonce, plain := l.randomBytes(aes.BlockSize)[:sealer.NonceSize()], appendField(nil, after)
	plain = append(plain, make([]byte, cursorPadding-len(plain)%cursorPadding)...)
	return sealer.Seal(nonce, nonce, plain, listing)
}

func (l *queries) openCursor(cursor, listing []byte) (after string, ok bool) {
	if len(cursor) == 0 {
		return "", true
	}
	sealer := l.cursorCipher()
	if len(cursor) < sealer.NonceSize() {
		return "", false
	}
	plain, err := sealer.Open(nil, cursor[:sealer.NonceSize()], cursor[sealer.NonceSize():], listing)
	if err != nil {
		return "", false
	}
	key, _ := cutField(plain)
	return string(key), true
}
