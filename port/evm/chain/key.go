package chain

import (
	"encoding/hex"
	"errors"
	"math/big"
	"slices"
	"strings"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"
)

// Key signs an account's transactions.
type Key struct {
	private *secp256k1.PrivateKey
	address Address
}

// ParseKey reads 64 hexadecimal digits, as wallets export a key.
func ParseKey(text string) (*Key, error) {
	digits := strings.TrimPrefix(strings.TrimSpace(strings.TrimPrefix(text, "\ufeff")), "0x")
	raw, err := hex.DecodeString(digits)
	var scalar secp256k1.ModNScalar
	overflows := scalar.SetByteSlice(raw)
	if err != nil || len(raw) != secp256k1.PrivKeyBytesLen || overflows || scalar.IsZero() {
		return nil, errors.New("it is not a chain's private key, which is 64 hexadecimal digits")
	}
	private := secp256k1.NewPrivateKey(&scalar)
	return &Key{private, Keccak(private.PubKey().SerializeUncompressed()[1:]).Address()}, nil
}

// Address returns the key's account.
func (k *Key) Address() Address { return k.address }

// transaction is one of EIP-1559 that moves no ether.
type transaction struct {
	Message
	chain, nonce uint64
	price
}

// price is in wei for each unit of gas.
type price struct{ tip, most uint64 }

func (t transaction) sign(key *Key) []byte {
	const (
		dynamicFee = 2
		// The library's signatures begin with this plus the parity.
		parityOffset = 27
	)
	var to []byte
	if t.To != (Address{}) {
		to = t.To[:]
	}
	fields := slices.Concat(rlpUint(t.chain), rlpUint(t.nonce), rlpUint(t.tip), rlpUint(t.most), rlpUint(t.Gas),
		rlpBytes(to), rlpUint(0), rlpBytes(t.Input), rlpList(nil))
	digest := Keccak(append([]byte{dynamicFee}, rlpList(fields)...))
	signature := ecdsa.SignCompact(key.private, digest[:], false)
	r, s := Word(signature[1:]).Int(), Word(signature[1+wordBytes:]).Int()
	fields = slices.Concat(fields, rlpUint(uint64(signature[0]-parityOffset)), rlpBytes(r.Bytes()), rlpBytes(s.Bytes()))
	return append([]byte{dynamicFee}, rlpList(fields)...)
}

func rlpUint(n uint64) []byte { return rlpBytes(new(big.Int).SetUint64(n).Bytes()) }

func rlpBytes(data []byte) []byte {
	if len(data) == 1 && data[0] < 0x80 {
		return data
	}
	return rlpFrame(0x80, data)
}

func rlpList(items []byte) []byte { return rlpFrame(0xc0, items) }

func rlpFrame(kind byte, data []byte) []byte {
	const longestShort = 55
	if len(data) <= longestShort {
		return append([]byte{kind + byte(len(data))}, data...)
	}
	size := big.NewInt(int64(len(data))).Bytes()
	return slices.Concat([]byte{kind + longestShort + byte(len(size))}, size, data)
}
