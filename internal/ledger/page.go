package ledger

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/rule"
)

// Memos are most of what a ledger stores, and few are ever read. Under their ids they would be sorted and rewritten many
// times. So a block gathers those that expire in one second on pages, whose keys only ever rise, and an id's own key holds
// just the address of its memo:
//
//	#i/SUBMITTER/ID          a zero, the height, the page and the line
//	#p/HEIGHT PAGE           the memos, end to end
//	#x/SECOND HEIGHT PAGE    the page's expiry
//
// Format 1 kept each memo under its id, and listed the ids under #x/SECOND HEIGHT. Those are still read.

const (
	pagePrefix = "#p/"
	pageBytes  = 8 << 10
	// addressMark cannot begin an encoded memo.
	addressMark  = 0
	secondDigits = 16
	heightDigits = 16
)

// The value of a page's expiry says whether any of its memos has since been moved to a later one.
const (
	unrevised = "="
	revised   = "~"
)

// address is where a memo is. It is zero for one of format 1.
type address struct{ height, page, line uint64 }

// memo is one that has been stored.
type memo struct {
	*ledgerpb.Memo
	at address
}

// pages are those that the block has begun, and not yet written.
type pages struct {
	bySecond map[int64]*page
	begun    uint64
}

type page struct {
	number, lines uint64
	text          []byte
}

func (a address) suffix() string { return fmt.Sprintf("%0*x%08x", heightDigits, a.height, a.page) }

func expirySecond(m *ledgerpb.Memo) int64 { return m.ExpiresMs/1000 + 1 }

func expiryKey(second int64, at address) string {
	return fmt.Sprintf("%s%0*x%s", expiryPrefix, secondDigits, second, at.suffix())
}

// parseExpiry undoes expiryKey. The address is zero for a list of format 1.
func parseExpiry(key string) (second int64, at address) {
	key = strings.TrimPrefix(key, expiryPrefix)
	second, _ = strconv.ParseInt(key[:secondDigits], 16, 64)
	if suffix := key[secondDigits:]; len(suffix) > heightDigits {
		at.height, _ = strconv.ParseUint(suffix[:heightDigits], 16, 64)
		at.page, _ = strconv.ParseUint(suffix[heightDigits:], 16, 64)
	}
	return second, at
}

func (l *ids) writeMemo(key string, m *ledgerpb.Memo) {
	second, size := expirySecond(m), m.SizeVT()
	p := l.pages.bySecond[second]
	if p == nil || len(p.text)+size > pageBytes {
		p = l.turnPage(second, p)
	}
	p.text = appendEncoded(binary.AppendUvarint(p.text, uint64(size)), m)
	value := append(make([]byte, 0, 16), addressMark)
	for _, field := range [...]uint64{l.chain.Height, p.number, p.lines} {
		value = binary.AppendUvarint(value, field)
	}
	p.lines++
	l.store.Set(key, value)
}

// turnPage begins a page for a second, and writes the one before it, if there is one.
func (l *ids) turnPage(second int64, full *page) *page {
	p := &page{number: l.pages.begun}
	if full != nil {
		l.writePage(full)
		p.text = full.text[:0]
	} else if l.pages.bySecond == nil {
		l.pages.bySecond = map[int64]*page{}
	}
	l.pages.bySecond[second], l.pages.begun = p, l.pages.begun+1
	l.store.Set(expiryKey(second, address{height: l.chain.Height, page: p.number}), []byte(unrevised))
	if r := l.retention; r.NextMs == 0 || second*1000 < r.NextMs {
		r.NextMs = second * 1000
	}
	return p
}

// writePage passes the state digest by, which has each outcome already as a leaf.
func (l *ids) writePage(p *page) {
	l.store.Store.Set(pagePrefix+address{height: l.chain.Height, page: p.number}.suffix(), slices.Clone(p.text))
	l.chain.BytesSinceCheckpoint += uint64(len(p.text))
}

func (l *ids) writePages() {
	for _, second := range slices.Sorted(maps.Keys(l.pages.bySecond)) {
		l.writePage(l.pages.bySecond[second])
	}
	*l.pages = pages{}
}

func (l *ids) readPage(at address) []byte {
	if at.height == l.chain.Height {
		for _, p := range l.pages.bySecond {
			if p.number == at.page {
				return slices.Clone(p.text)
			}
		}
	}
	return l.store.Get(pagePrefix + at.suffix())
}

// mostReadPages is about five seconds of them at 10,000 deals a second.
const mostReadPages = 1024

// rereadPage keeps the pages that it has read until the next checkpoint. Calls that were refused together are retried together,
// just when the ledger has no time to spare, and a page is too large for the store's cache of keys.
func (l *ids) rereadPage(at address) []byte {
	at.line = 0
	text, kept := l.readPages[at]
	if kept {
		return text
	}
	text = l.readPage(at)
	if at.height < l.chain.Height && len(text) <= pageBytes {
		if l.readPages == nil || len(l.readPages) == mostReadPages {
			l.readPages = map[address][]byte{}
		}
		l.readPages[at] = text
	}
	return text
}

func (l *ids) deletePage(at address) {
	delete(l.readPages, at)
	l.store.Delete(pagePrefix + at.suffix())
}

// findMemo returns the address of an id's memo, or else the memo of format 1 that it has, or neither.
func (l *ids) findMemo(key string) (at address, old []byte) {
	stored := l.store.Get(key)
	if stored == nil || stored[0] != addressMark {
		return at, stored
	}
	stored = stored[1:]
	for _, field := range [...]*uint64{&at.height, &at.page, &at.line} {
		number, size := binary.Uvarint(stored)
		*field, stored = number, stored[size:]
	}
	return at, nil
}

func (l *ids) readMemo(key string) *memo {
	at, encoded := l.findMemo(key)
	if at.height > 0 {
		l.inTurn()
		rest := l.rereadPage(at)
		if l.has(rule.WorkIsMetered) {
			l.meter.spent += len(rest) / replayedBytesPerStep
		}
		for range at.line + 1 {
			encoded, rest = cutField(rest)
		}
	}
	if encoded == nil {
		return nil
	}
	return &memo{decodeStored(encoded, &ledgerpb.Memo{}), at}
}
