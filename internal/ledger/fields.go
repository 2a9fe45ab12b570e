package ledger

import (
	"bytes"
	"slices"

	"github.com/segmentio/encoding/json"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// resultOf returns a segment's value, with the fields that those who forwarded the call have added. A name that came
// twice would let the last ledger overwrite what an earlier one said, for any client that takes the last.
func (l *Ledger) resultOf(s *segment) ([]byte, *wire.Fault) {
	value, fault := l.joinFields(s.Call.Fields, s.Value)
	if fault == nil && len(s.Call.Fields) > 0 {
		if name, repeated := repeatedName(value); repeated {
			return nil, l.fault(contract.Failed, "a forwarded call's result and the fields added to it both have %.64q", name)
		}
	}
	return value, fault
}

func repeatedName(object []byte) (name []byte, repeated bool) {
	names := make([][]byte, 0, 8)
	var tokens json.Tokenizer
	for tokens.Reset(object); tokens.Next(); {
		if tokens.IsKey && tokens.Depth == 1 {
			names = append(names, tokens.String())
		}
	}
	tokens.Reset(nil)
	slices.SortFunc(names, bytes.Compare)
	for i := 1; i < len(names); i++ {
		if bytes.Equal(names[i-1], names[i]) {
			return names[i], true
		}
	}
	return nil, false
}

// joinFields joins two JSON objects, either of which may be missing.
func (l *Ledger) joinFields(first, second []byte) ([]byte, *wire.Fault) {
	if len(first) == 0 || len(second) == 0 {
		return append(second, first...), nil
	}
	head, isHead := withinBraces(first)
	tail, isTail := withinBraces(second)
	switch {
	case !isHead || !isTail:
		return nil, l.fault(contract.Failed, "a forwarded call's result and the fields added to it must be JSON objects")
	case len(first)+len(second) > limits.ArgsBytes:
		return nil, l.fault(contract.Failed, "the result is larger than %d bytes", limits.ArgsBytes)
	case len(head) == 0:
		return second, nil
	case len(tail) == 0:
		return first, nil
	}
	return slices.Concat([]byte("{"), head, []byte(","), tail, []byte("}")), nil
}

func withinBraces(object []byte) ([]byte, bool) {
	inside, opens := bytes.CutPrefix(bytes.TrimSpace(object), []byte("{"))
	inside, closes := bytes.CutSuffix(inside, []byte("}"))
	return bytes.TrimSpace(inside), opens && closes
}
