// Package chain talks to a node of an EVM chain: it encodes calls, signs transactions, and reads blocks and logs.
package chain

import (
	"encoding/hex"
	"fmt"
	"strings"

	"golang.org/x/crypto/sha3"
)

// Address is an account on a chain.
type Address [20]byte

// ParseAddress reads 0x and 40 hexadecimal digits. If those are in mixed case, they must have the checksum of EIP-55.
func ParseAddress(text string) (Address, error) {
	digits, prefixed := strings.CutPrefix(text, "0x")
	raw, err := hex.DecodeString(digits)
	if err != nil || !prefixed || len(raw) != len(Address{}) {
		return Address{}, fmt.Errorf("%.20q is not an address, which is 0x and 40 hexadecimal digits", text)
	}
	address := Address(raw)
	if digits != strings.ToLower(digits) && digits != strings.ToUpper(digits) && text != address.String() {
		return Address{}, fmt.Errorf("the address %s has a wrong checksum, so it may be mistyped", text)
	}
	return address, nil
}

// String writes the address with its checksum.
func (a Address) String() string {
	digits := hex.AppendEncode(nil, a[:])
	sum := Keccak(digits)
	for i, digit := range digits {
		if digit >= 'a' && sum[i/2]<<(i%2*4) >= 0x80 {
			digits[i] -= 'a' - 'A'
		}
	}
	return "0x" + string(digits)
}

// MarshalText is String.
func (a Address) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText is ParseAddress.
func (a *Address) UnmarshalText(text []byte) (err error) {
	*a, err = ParseAddress(string(text))
	return err
}

// Keccak returns the hash that the EVM uses.
func Keccak(data []byte) Word {
	hash := sha3.NewLegacyKeccak256()
	hash.Write(data)
	return Word(hash.Sum(nil))
}
