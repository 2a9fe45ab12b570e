package ledger

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
)

// The store holds contracts' keys as contract/rest. The ledger's own keys begin with #, which sorts before any name.
const (
	memoPrefix    = "#i/"
	expiryPrefix  = "#x/"
	decreePrefix  = "#d/"
	subjectPrefix = "#t/"
	memberPrefix  = "#m/"
	sourcePrefix  = "#s/"
	parkedPrefix  = "#h/"
	afterOwnKeys  = "$"
)

// A value of a first state is JSON. An integer is a balance and anything else is a record, but for these two endings.
const (
	// integerRecord follows an integer that is a record.
	integerRecord = ".0"
	// verbatim follows a record that is to be stored as it is written. No value that is read from a file ends so.
	verbatim = " "
)

// AsRecord returns the value that Import stores as this record, whatever it looks like.
func AsRecord(record []byte) []byte { return slices.Concat(record, []byte(verbatim)) }

// RecordOf returns the record that Import stores for a value, unless that is a balance.
func RecordOf(value []byte) (record []byte, isRecord bool) {
	if record, cut := bytes.CutSuffix(value, []byte(verbatim)); cut {
		return record, true
	}
	if whole, cut := bytes.CutSuffix(value, []byte(integerRecord)); cut && isInteger(whole) {
		return whole, true
	}
	return value, !isInteger(value)
}

// Import puts one key of a first state into a store.
func Import(store interface {
	Set(key string, value []byte)
}, key string, value []byte) error {
	if own, stored, err := importOwn(key, value); err != nil {
		return err
	} else if own != "" {
		store.Set(own, stored)
		return nil
	}
	if err := request.CheckKey(key); err != nil {
		return err
	}
	record, isRecord := RecordOf(value)
	switch {
	case len(record) > limits.ValueBytes:
		return fmt.Errorf("the value of %s is %d bytes, and the limit is %d", key, len(record), limits.ValueBytes)
	case !json.Valid(value):
		return fmt.Errorf("the value of %s is not JSON", key)
	case isRecord:
		store.Set(key, hold.Record(record))
		return nil
	}
	amount, err := strconv.ParseInt(string(value), 10, 64)
	if err != nil || amount < 0 {
		return fmt.Errorf("balance %s is %s, which is not between 0 and 2^63-1", key, value)
	}
	store.Set(key, hold.Balance(amount))
	return nil
}

func isInteger(value []byte) bool {
	for _, c := range value {
		if c != '-' && (c < '0' || c > '9') {
			return false
		}
	}
	return true
}

// Scanner is the part of a Store that Export needs.
type Scanner interface {
	Scan(prefix, after string, yield func(key string, value []byte) bool)
}

// Export yields every contract's committed keys in order, in the form from which Import stores the same bytes.
func Export(store Scanner, yield func(key string, value []byte) bool) {
	store.Scan("", afterOwnKeys, func(key string, stored []byte) bool {
		value := hold.Value(stored)
		text := value.JSON()
		switch read, isRecord := RecordOf(text); {
		case value.IsRecord() && !isRecord:
			text = append(text, integerRecord...)
		case len(read) != len(text):
			text = AsRecord(text)
		}
		return yield(key, text)
	})
}
