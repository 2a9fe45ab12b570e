package ledger

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"slices"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A stub is all that is left of an old id. Its key is a hash of the submitter and the id, and its value is
//
//	salt, tag, status, height, attempt, method, co-signers
//
// The tag is a short hash of the intent. A submitter who found two intents with one tag would get a certified commit for
// a call that never ran, so the tag is salted, and the salt is drawn only after the first intent is fixed.
//
// The method (stub_scope.go) is there only if the status has the bit withMethod.
//
// The rest are varints. Co-signers are the differences between their numbers in rising order, so all fifteen fit on a
// ledger that has numbered 127 members. One that does not fit loses sight of the old id, and nobody gains it.

const (
	stubPrefix    = "#o/"
	stubHashBytes = 15
	stubSaltBytes = 4
	stubTagBytes  = 10
	withMethod    = 64
)

type stub struct {
	salt, tag []byte
	status    wire.Status
	height    uint64
	attempt   uint32
	method    []byte
	cosigners []uint64
}

func stubKey(submitter, id string) string {
	hash := identity.Hash("calltree stub", []byte(submitter), []byte(id))
	return stubPrefix + base64.RawURLEncoding.EncodeToString(hash[:stubHashBytes])
}

func intentTag(salt []byte, height uint64, intent []byte) []byte {
	hash := identity.Hash("calltree tag", salt, binary.AppendUvarint(nil, height), intent)
	return hash[:stubTagBytes]
}

func (s *stub) isOf(intent []byte) bool {
	return bytes.Equal(s.tag, intentTag(s.salt, s.height, intent))
}

func (l *ids) writeStub(outcome *wire.Outcome) {
	key := stubKey(outcome.Signers[0], outcome.Id)
	salt := binary.BigEndian.AppendUint64(nil, l.random.Uint64())[:stubSaltBytes]
	value := slices.Concat(salt, intentTag(salt, outcome.Height, outcome.Intent))
	status, method := uint64(outcome.Status), []byte(nil)
	if l.has(rule.OldIDsKeepScopes) && outcome.Method != "" && outcome.Method != l.name+"/"+request.MarkMethod {
		status, method = status|withMethod, methodTag(salt, outcome.Method)
	}
	for _, field := range []uint64{status, outcome.Height, uint64(outcome.Attempt)} {
		value = binary.AppendUvarint(value, field)
	}
	value = append(value, method...)
	var last uint64
	for _, number := range l.numberCosigners(request.Audience(outcome)[1:]) {
		longer := binary.AppendUvarint(value, number-last)
		if len(key)+len(longer) > limits.StubBytes {
			break
		}
		value, last = longer, number
	}
	l.store.Set(key, value)
}

// numberCosigners passes over names that are not members, since a submitter can make up any number of those.
func (l *ids) numberCosigners(names []string) []uint64 {
	var numbers []uint64
	for _, name := range names {
		if l.members[name] == nil && l.party(name) == nil {
			continue
		}
		party := l.enrolParty(name)
		if party.Number == 0 {
			l.retention.Numbered++
			party.Number = l.retention.Numbered
		}
		numbers = append(numbers, party.Number)
	}
	slices.Sort(numbers)
	return numbers
}

func (l *ids) readStub(submitter, id string) *stub {
	value := l.store.Get(stubKey(submitter, id))
	if value == nil {
		return nil
	}
	// A refusal can grow old while its retry is running. If the retry has since been forgotten, the stub is out of date.
	s := decodeStub(value)
	if s.status == wire.Status_STATUS_REFUSED && l.has(rule.TooOldStaysSo) && l.mayBeForgotten(submitter, id) {
		return nil
	}
	return s
}

func decodeStub(value []byte) *stub {
	s := &stub{salt: value[:stubSaltBytes], tag: value[stubSaltBytes:][:stubTagBytes]}
	rest := value[stubSaltBytes+stubTagBytes:]
	next := func() uint64 {
		number, size := binary.Uvarint(rest)
		rest = rest[size:]
		return number
	}
	s.status, s.height, s.attempt = wire.Status(next()), next(), uint32(next())
	if s.status&withMethod != 0 {
		s.status, s.method, rest = s.status&^withMethod, rest[:methodTagBytes], rest[methodTagBytes:]
	}
	for number := uint64(0); len(rest) > 0; {
		number += next()
		s.cosigners = append(s.cosigners, number)
	}
	return s
}
