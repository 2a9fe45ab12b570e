package ledger

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"unicode/utf8"

	"github.com/segmentio/encoding/json"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/wire"
)

// A segment may end with a call that answers in its place, and add fields to that answer. The result then skips its ledger
// on the way back, so that ledger cannot check it. Instead, each forward hashes its target and its fields into the call's
// token. Whoever waits for the result knows the first token, and repeats the hashing. A ledger further down the chain knows
// none of the earlier tokens, so it can neither change nor drop what came before it.

func nextToken(token []byte, hop *ledgerpb.Hop) [limits.TokenBytes]byte {
	const domain = "calltree hop"
	hashed := appendField(appendField(append(make([]byte, 0, 256), domain...), token), hop.Ledger)
	digest := sha256.Sum256(append(hashed, hop.Fields...))
	return [limits.TokenBytes]byte(digest[:])
}

// forward ends a segment with a call that answers in its place.
func (l *strand) forward(ln *lane, s *segment, call *callRecord, fields []byte) {
	call.hop.Ledger, call.hop.Fields = ledgerOf(call.Method), fields
	call.token = nextToken(s.Call.Token, &call.hop)
	call.Hops, call.Token = append(append(call.hops[:0], s.Call.Hops...), &call.hop), call.token[:]
	call.ReplyTo, call.Trail, call.Revivals, call.Crossed = s.Call.ReplyTo, s.Call.Trail, s.Revivals, s.Crossed
	if fieldBytes(call.Hops) > limits.ArgsBytes {
		l.failSegment(s, l.fault(contract.Failed, reason.ResultTooLarge, limits.ArgsBytes))
		return
	}
	l.finish(s, &call.Call)
	l.sendCall(ln, s, &call.Call)
}

func fieldBytes(hops []*ledgerpb.Hop) (total int) {
	for _, hop := range hops {
		total += len(hop.Fields)
	}
	return total
}

// answers reports whether a result is from the ledger that a call was sent or forwarded to, with every forward as it was.
func answers(from string, result *ledgerpb.Result, method string, token []byte) bool {
	sender := ledgerOf(method)
	var next [limits.TokenBytes]byte
	for _, hop := range result.Hops {
		next = nextToken(token, hop)
		sender, token = hop.Ledger, next[:]
	}
	return from == sender && bytes.Equal(token, result.Token)
}

// resultValue returns a copy of a result's value, joined with the fields that were added on the way. A name that came twice
// would let the last ledger overwrite what an earlier one said, for any reader that takes the last.
func (l *trees) resultValue(result *ledgerpb.Result) ([]byte, *wire.Fault) {
	added := fieldBytes(result.Hops)
	if added == 0 {
		return slices.Clone(result.Value), nil
	}
	if added+len(result.Value) > limits.ArgsBytes {
		return nil, l.fault(contract.Failed, reason.ResultTooLarge, limits.ArgsBytes)
	}
	joined, objects := append(make([]byte, 0, added+len(result.Value)), '{'), true
	add := func(object []byte) {
		inside, isObject := withinBraces(object)
		objects = objects && (isObject || len(object) == 0)
		if len(joined) > 1 && len(inside) > 0 {
			joined = append(joined, ',')
		}
		joined = append(joined, inside...)
	}
	for _, hop := range result.Hops {
		add(hop.Fields)
	}
	add(result.Value)
	joined = append(joined, '}')
	if !objects || !json.Valid(joined) {
		return nil, l.fault(contract.Failed, reason.FieldsNotObjects)
	}
	if name, repeated := repeatedName(joined); repeated {
		return nil, l.fault(contract.Failed, reason.FieldRepeated, string(name))
	}
	return joined, nil
}

func repeatedName(object []byte) (name []byte, repeated bool) {
	names := make([][]byte, 0, 8)
	var tokens json.Tokenizer
	for tokens.Reset(object); tokens.Next(); {
		if tokens.IsKey && tokens.Depth == 1 {
			names = append(names, folded(tokens.String()))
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

// folded makes names equal that a decoder which ignores case would take for one.
func folded(name []byte) []byte {
	if slices.ContainsFunc(name, func(c byte) bool { return c >= utf8.RuneSelf || 'A' <= c && c <= 'Z' }) {
		return bytes.ToLower(bytes.ToUpper(name))
	}
	return name
}

func withinBraces(object []byte) ([]byte, bool) {
	inside, opens := bytes.CutPrefix(bytes.TrimSpace(object), []byte("{"))
	inside, closes := bytes.CutSuffix(inside, []byte("}"))
	return bytes.TrimSpace(inside), opens && closes
}
