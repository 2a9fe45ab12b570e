package ledger

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"

	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
)

// The store holds contracts' keys as contract/rest. The ledger's own keys begin with #, which sorts before any name.
const (
	memoPrefix   = "#i/"
	expiryPrefix = "#x/"
	decreePrefix = "#d/"
	sourcePrefix = "#s/"
	afterOwnKeys = "$"
)

// Import puts one key of a first state into a store. A JSON integer is a balance, and anything else a record.
func Import(store interface {
	Set(key string, value []byte)
}, key string, value []byte) error {
	if err := request.CheckKey(key); err != nil {
		return err
	}
	switch {
	case len(value) > limits.ValueBytes:
		return fmt.Errorf("the value of %s is %d bytes, and the limit is %d", key, len(value), limits.ValueBytes)
	case !json.Valid(value):
		return fmt.Errorf("the value of %s is not JSON", key)
	case !isInteger(value):
		if whole, cut := bytes.CutSuffix(value, []byte(integerRecord)); cut && isInteger(whole) {
			value = whole
		}
		store.Set(key, hold.Record(value))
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

// Export yields every contract's committed keys in order, in the form that Import takes. A record that is a bare
// integer gets a fraction of zero, which tells it from a balance.
func Export(store Scanner, yield func(key string, value []byte) bool) {
	store.Scan("", afterOwnKeys, func(key string, stored []byte) bool {
		value := hold.Value(stored)
		if value.IsRecord() && isInteger(value.JSON()) {
			return yield(key, append(value.JSON(), integerRecord...))
		}
		return yield(key, value.JSON())
	})
}

const integerRecord = ".0"
