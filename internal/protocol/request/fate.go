package request

import (
	"bytes"
	"encoding/binary"

	"harbourline.example/calltree/identity"
)

// SplitEvent names the event, of no contract, by which a root puts it in a call's history that a ledger has dropped its commit.
const SplitEvent = "split"

// MendedEvent takes that back for one ledger, which has the commit again since a cut has superseded the one that lost it.
const MendedEvent = "mended"

// Only the ledgers in a tree know its serial. A settlement asks every ledger about the tree, and must neither tell the others
// that serial nor believe that they have applied the tree. So the question holds one half of a hash of the serial, and an answer
// counts only with the other half. The hash covers the ledger that is asked, so neither half is of any use with another.

// FateTokens returns the clue by which a ledger is asked about a tree, and the proof that it knows the tree.
func FateTokens(ledger string, serial uint64) (clue, proof []byte) {
	digest := fateDigest(ledger, serial)
	return digest[:len(digest)/2], digest[len(digest)/2:]
}

// FindSerial returns the serial that a clue is about. It must hash every one, since any hint in the clue would shorten a
// stranger's search of all serials as much as it shortens this one.
func FindSerial(ledger string, serials []uint64, clue []byte) (serial uint64, found bool) {
	for _, serial := range serials {
		if digest := fateDigest(ledger, serial); bytes.Equal(digest[:len(digest)/2], clue) {
			return serial, true
		}
	}
	return 0, false
}

func fateDigest(ledger string, serial uint64) identity.Digest {
	return identity.Hash("calltree fate", []byte(ledger), binary.BigEndian.AppendUint64(nil, serial))
}
