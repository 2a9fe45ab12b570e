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
)

// Record returns the value of a record.
func Record(json []byte) Value {
	return append(append(make(Value, 0, 1+len(json)), recordTag), json...)
}

// Balance returns the value of a balance.
func Balance(amount int64) Value {
	return binary.BigEndian.AppendUint64(append(make(Value, 0, 9), balanceTag), uint64(amount))
}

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
