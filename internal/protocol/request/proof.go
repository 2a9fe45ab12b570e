package request

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"harbourline.example/calltree/identity"
)

// A commit's proof shows each participant that the root has committed, and which of its votes the root counted, whoever hands it
// over. It is the participants' names, and then a tag for each: a hash of those names and of the secret that came with that
// participant's last counted vote. Only the root learns a vote's secret, and it makes tags only when it commits. So another
// participant can withhold a proof, but can neither make one up nor change its names.

const (
	nameSeparator = ","
	namesEnd      = "/"
	tagBytes      = 8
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

// LedgersOfProof returns the participants that a proof names, or nil if it is malformed.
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
