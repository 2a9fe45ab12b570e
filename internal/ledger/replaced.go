package ledger

import (
	"bytes"
	"encoding/json"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A segment finishes on the version that it began with, and a version writes only the fields that it knows. So a segment whose
// version has been replaced could erase a field that its successor has since committed. Such a write is refused, and the retry
// runs on the new version. A deletion is judged in the same way, since it may be half of moving a record.

// keepFields returns only if a write, or with no value a deletion, cannot lose what a later version wrote.
func (h *host) keepFields(key string, value []byte) {
	l, s := h.ledger, h.segment
	if !l.has(rule.FieldsKept) || l.activeVersion(s.contract).GetVersion() == s.ContractVersion {
		return
	}
	present, verdict := h.table().Read(h.owner(), h.at, h.fullKey(key), hold.Exclusive)
	h.obey(verdict, key)
	l.meter.spent += (len(present) + len(value)) / judgedBytesPerStep
	if dropsFields(anyJSON(present.JSON()), anyJSON(value)) {
		h.reject(contract.Conflict, reason.FieldsUnknown, key, s.ContractVersion)
	}
}

// anyJSON returns nil for a value that is missing or is not JSON, which has no fields.
func anyJSON(encoded []byte) (value any) {
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	_ = decoder.Decode(&value)
	return value
}

// dropsFields reports whether one value has a field, at any depth, that the next lacks. A place in a list counts as one,
// since a record may be kept as a list.
func dropsFields(before, after any) bool {
	switch before := before.(type) {
	case map[string]any:
		fields, _ := after.(map[string]any)
		for name, field := range before {
			if next, kept := fields[name]; !kept || dropsFields(field, next) {
				return true
			}
		}
	case []any:
		elements, _ := after.([]any)
		for i, element := range before {
			if i >= len(elements) || dropsFields(element, elements[i]) {
				return true
			}
		}
	}
	return false
}
