// Package evm connects a port to an EVM chain. docs/chains.md describes it.
//
// The chain checks the ledger's certificates itself, with the Solidity in the folder solidity, so whoever carries orders to it is
// trusted with nothing. Witnesses report only what they read in final blocks.
package evm

import (
	"encoding/binary"
	"errors"
	"fmt"

	"harbourline.example/calltree/port/evm/chain"
)

// Place is where a port's contract is. Every page names it, and no other contract obeys that page.
type Place struct {
	Chain   uint64
	Address chain.Address
}

// Encode returns the place as the ledger keeps it.
func (p Place) Encode() []byte {
	return append(binary.BigEndian.AppendUint64(nil, p.Chain), p.Address[:]...)
}

// ParsePlace undoes Encode.
func ParsePlace(encoded []byte) (place Place, err error) {
	if size, err := binary.Decode(encoded, binary.BigEndian, &place); err != nil || size != len(encoded) {
		return place, errors.New("the port was not opened for an EVM chain: its place is not a chain's id and an address")
	}
	return place, nil
}

func (p Place) String() string { return fmt.Sprintf("%s on chain %d", p.Address, p.Chain) }
