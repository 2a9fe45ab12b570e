package receipt

import (
	"bytes"
	"errors"
	"slices"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/cut"
)

// A cut may lose a rejection, and the ledger then takes the id for a new one. Only the member still knows better, so it names
// such ids when it accepts the cut. They are kept with the cuts, and so go wherever an acceptance goes.

// CallID names a call. With no Submitter, it stands for the calls of every submitter that have the id.
type CallID struct{ Root, Submitter, ID string }

type barredID [16]byte

func (id CallID) hash() barredID {
	digest := identity.Hash("calltree/v1/barred-id", []byte(id.Root), []byte(id.Submitter), []byte(id.ID))
	return barredID(digest[:len(barredID{})])
}

func (id barredID) compare(other barredID) int { return bytes.Compare(id[:], other[:]) }

// barredIDs is sorted. It is never changed, so it can be shared.
type barredIDs []barredID

func hashIDs(ids []CallID) (hashes []barredID) {
	for _, id := range ids {
		hashes = append(hashes, id.hash())
	}
	return hashes
}

func parseBarred(encoded []byte) (ids barredIDs, _ error) {
	for id := range slices.Chunk(encoded, len(barredID{})) {
		if len(id) != len(barredID{}) || len(ids) > 0 && ids[len(ids)-1].compare(barredID(id)) >= 0 {
			return nil, errors.New("the checkpoint's barred ids are damaged")
		}
		ids = append(ids, barredID(id))
	}
	return ids, nil
}

func (ids barredIDs) encode() (encoded []byte) {
	for _, id := range ids {
		encoded = append(encoded, id[:]...)
	}
	return encoded
}

func (ids barredIDs) has(id CallID) bool {
	_, found := slices.BinarySearchFunc(ids, id.hash(), barredID.compare)
	return found
}

func (t *Trust) barredIDs() barredIDs {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.barred
}

func (t *Trust) bar(ids []barredID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	all := slices.Concat(t.barred, ids)
	slices.SortFunc(all, barredID.compare)
	t.barred = slices.Compact(all)
}

// Bars reports whether a call was given to Accept as rejected or withdrawn.
func (t *Trust) Bars(id CallID) bool {
	ids := t.barredIDs()
	return len(ids) > 0 && (ids.has(id) || ids.has(CallID{Root: id.Root, ID: id.ID}))
}

// CutToSign returns what a call names as its root's cut: the digest of the latest that has been accepted. It is nil if there is
// none, or if that is from before format 7.
func (t *Trust) CutToSign(ledger string) []byte {
	known, _ := t.lineage(ledger)
	if n := known.lastCut(); n >= 0 {
		return cut.ToSign(known.ends[n].Encoded)
	}
	return nil
}
