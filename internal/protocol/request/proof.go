package request

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"harbourline.example/calltree/identity"
)

// A commit's proof shows each participant that the root has committed, and which of its votes the root counted, whoever hands it
// over. It is the participants' names, and then a tag for each: a hash of those names and of the secret that came with that
// participant's last counted vote. Only the root learns a vote's secret, and it makes tags only when it commits. So another
// participant can withhold a proof, but can neither make one up nor change its names.
//
// The proof of a tree that appends to a participant's numbered log has one more name, which no ledger can have. It gives the
// commit's place among its root's. A field of its own would be plainer, but earlier releases read this one as they always have.

const (
	nameSeparator = ","
	namesEnd      = "/"
	tagBytes      = 8
	placeMark     = "#"
)

// CommitProof makes a proof from the names of the counted participants and their secrets.
func CommitProof(ledgers []string, secrets []uint64) []byte {
	names := []byte(strings.Join(ledgers, nameSeparator))
	proof := append(slices.Grow(names, len(namesEnd)+tagBytes*len(secrets)), namesEnd...)
	for _, secret := range secrets {
		tag := commitTag(names, secret)
		proof = append(proof, tag[:tagBytes]...)
	}
	return proof
}

// PlacedCommitProof is CommitProof with the number of commits that the root has made before.
func PlacedCommitProof(ledgers []string, secrets []uint64, place uint64) []byte {
	return CommitProof(append(slices.Clip(ledgers), placeMark+strconv.FormatUint(place, 16)), append(slices.Clip(secrets), 0))
}

// PlaceOfProof returns that number, if a proof has one.
func PlaceOfProof(proof []byte) (place uint64, found bool) {
	names, _, _ := bytes.Cut(proof, []byte(namesEnd))
	_, digits, _ := bytes.Cut(names, []byte(placeMark))
	place, err := strconv.ParseUint(string(digits), 16, 64)
	return place, err == nil
}

// LedgersOfProof returns the participants that a proof names, and any place, or nil if it is malformed.
func LedgersOfProof(proof []byte) []string {
	names, tags, _ := bytes.Cut(proof, []byte(namesEnd))
	if ledgers := strings.Split(string(names), nameSeparator); len(tags) == tagBytes*len(ledgers) {
		return ledgers
	}
	return nil
}

// IsShared reports whether a proof names several participants.
func IsShared(proof []byte) bool {
	names, _, _ := bytes.Cut(proof, []byte(namesEnd))
	return bytes.Contains(names, []byte(nameSeparator))
}

// ProvedVote returns the place among a ledger's secrets of the last vote that a proof counts, or -1 if the proof shows it
// nothing.
func ProvedVote(proof []byte, ledger string, secrets []uint64) int {
	place := slices.Index(LedgersOfProof(proof), ledger)
	if place < 0 {
		return -1
	}
	names, tags, _ := bytes.Cut(proof, []byte(namesEnd))
	return slices.IndexFunc(secrets, func(secret uint64) bool {
		tag := commitTag(names, secret)
		return bytes.HasPrefix(tags[tagBytes*place:], tag[:tagBytes])
	})
}

func commitTag(names []byte, secret uint64) identity.Digest {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], secret)
	return identity.Hash("calltree commit", names, encoded[:])
}
