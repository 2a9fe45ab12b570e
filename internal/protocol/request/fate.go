package request

import (
	"encoding/binary"

	"harbourline.example/calltree/identity"
)

// Only the ledgers in a tree know its serial. A settlement asks every ledger about the tree, and must neither tell the others
// that serial nor believe that they have applied the tree. So the question holds one half of a hash of the serial, and an answer
// counts only with the other half. The hash covers the ledger that is asked, so neither half is of any use with another.

// FateTokens returns the clue by which a ledger is asked about a tree, and the proof that it knows the tree.
func FateTokens(ledger string, serial uint64) (clue, proof []byte) {
	digest := identity.Hash("calltree fate", []byte(ledger), binary.BigEndian.AppendUint64(nil, serial))
	half := len(digest) / 2
	return append([]byte{byte(serial)}, digest[:half]...), digest[half:]
}

// FitsClue reports whether a clue is about a serial. Its first byte spares nearly all the hashing in a search of many.
func FitsClue(ledger string, serial uint64, clue []byte) bool {
	if len(clue) == 0 || clue[0] != byte(serial) {
		return false
	}
	own, _ := FateTokens(ledger, serial)
	return string(own) == string(clue)
}
