package hold

import (
	"encoding/binary"
	"strconv"
)

// Value is a key's content as it is stored: a tag, then a record's JSON or a balance's amount. Nil is no key.
type Value []byte

const (
	recordTag  = 'r'
	balanceTag = 'b'
	// balanceBytes is the size of the tag and the amount.
	balanceBytes = 9
)

// Record returns the value of a record.
func Record(json []byte) Value {
	return append(append(make(Value, 0, 1+len(json)), recordTag), json...)
}

// Balance returns the value of a balance.
func Balance(amount int64) Value { return LinkedBalance(amount, nil) }

// LinkedBalance returns the value of a balance that ends with the ledger's links to its past changes.
func LinkedBalance(amount int64, links []byte) Value {
	value := append(make(Value, 0, balanceBytes+len(links)), balanceTag)
	return append(binary.BigEndian.AppendUint64(value, uint64(amount)), links...)
}

// Links are those of a balance.
func (v Value) Links() []byte { return v[balanceBytes:] }

// IsRecord reports whether the key holds a record.
func (v Value) IsRecord() bool { return len(v) > 0 && v[0] == recordTag }

// IsBalance reports whether the key holds a balance.
func (v Value) IsBalance() bool { return len(v) > 0 && v[0] == balanceTag }

// Amount is the amount of a balance.
func (v Value) Amount() int64 { return int64(binary.BigEndian.Uint64(v[1:])) }

// JSON is a record, a balance's number, or nil for no key.
func (v Value) JSON() []byte {
	switch {
	case v.IsRecord():
		return v[1:len(v):len(v)]
	case v.IsBalance():
		return strconv.AppendInt(nil, v.Amount(), 10)
	}
	return nil
}
