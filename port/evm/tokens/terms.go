package tokens

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/port/evm/chain"
)

// Act is what an order does on the chain.
type Act uint8

// The acts, in the order of TokenPort.sol's.
const (
	ActLink Act = iota
	ActPay
	ActDeposit
	ActWithdraw
	ActDeliver
)

// Name is a token's name as the chain keeps it.
type Name [16]byte

var tokenName = regexp.MustCompile(`^[A-Za-z0-9_-]{1,16}$`)

// ParseName reads a token's name.
func ParseName(text string) (name Name, err error) {
	if !tokenName.MatchString(text) {
		return name, fmt.Errorf("%.40q is not a token's name, which has 1 to 16 letters, digits, - or _", text)
	}
	copy(name[:], text)
	return name, nil
}

func (n Name) String() string { return strings.TrimRight(string(n[:]), "\x00") }

// Terms are those of an order, as TokenPort.sol reads them.
type Terms struct {
	Act   Act
	Token Name
	// Member is the MemberHash that the payer's address must have named.
	Member       [16]byte
	Payer, Payee chain.Address
	// Value is an amount in the ledger's units, or the id of an ERC-721.
	Value chain.Word
}

// MemberHash returns what the chain keeps of a member's name.
func MemberHash(member string) [16]byte {
	hash := sha256.Sum256([]byte(member))
	return [16]byte(hash[:])
}

// Encode lays the fields end to end.
func (t Terms) Encode() []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, t) // fails only for a field of no fixed size
	return encoded
}

// claimBytes is the size of an order's id and an amount.
const claimBytes = 24

// EncodeAfter adds a claim for each earlier try of the same deal that ties up what this one could wait for. The chain then
// rejects a deal that spends the same funds twice, and does not call it busy.
func (t Terms) EncodeAfter(asked []contract.Order) []byte {
	encoded := t.Encode()
	for _, order := range asked {
		earlier, err := ParseTerms(order.Terms)
		if tied := t.tiedUpBy(earlier); err == nil && tied > 0 {
			encoded = binary.BigEndian.AppendUint64(append(encoded, order.ID[:]...), tied)
		}
	}
	return encoded
}

// tiedUpBy returns what the chain counts of an earlier hold as yet to come to whoever gives in these terms.
func (t Terms) tiedUpBy(earlier Terms) (tied uint64) {
	switch value := earlier.Value.Uint64(); {
	case earlier.Token != t.Token:
	case t.Act == ActDeliver:
		if earlier.Value == t.Value {
			tied = 1
		}
	case t.Act == ActWithdraw:
		if earlier.Act != ActPay {
			tied = value
		}
	default: // A withdrawal has no payer, and a deposit no payee.
		for _, party := range []chain.Address{earlier.Payer, earlier.Payee} {
			if party == t.Payer {
				tied += value
			}
		}
	}
	return tied
}

// ParseTerms undoes Encode, and passes over any claims.
func ParseTerms(encoded []byte) (terms Terms, err error) {
	size, err := binary.Decode(encoded, binary.BigEndian, &terms)
	if err != nil || (len(encoded)-size)%claimBytes != 0 || terms.Act > ActDeliver {
		return terms, errors.New("the terms are not those of a token port")
	}
	return terms, nil
}

func (t Terms) String() string {
	switch t.Act {
	case ActLink:
		return fmt.Sprintf("link the address %s", t.Payer)
	case ActDeposit:
		return fmt.Sprintf("deposit %d %q from %s", t.Value.Int(), t.Token, t.Payer)
	case ActWithdraw:
		return fmt.Sprintf("withdraw %d %q to %s", t.Value.Int(), t.Token, t.Payee)
	case ActDeliver:
		return fmt.Sprintf("deliver %q number %d from %s to %s", t.Token, t.Value.Int(), t.Payer, t.Payee)
	default:
		return fmt.Sprintf("transfer %d %q from %s to %s", t.Value.Int(), t.Token, t.Payer, t.Payee)
	}
}
