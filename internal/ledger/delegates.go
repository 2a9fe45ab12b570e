package ledger

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/delegation"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A member adds and revokes delegates on each ledger by queries. A leader may order a query again for as long as that is valid,
// so each change only moves forward: a key keeps its scope, its expiry only grows, and a revocation is kept for good.
//
// A cut may lose a revocation of which no other ledger knows. So a grant counts only under the cut that it names.
//
// Changes wait in no lane, since a stolen key could fill its member's. They are thus never made while a trial is outstanding.

const (
	// Each is followed by member/key.
	delegatePrefix = "#delegate/"
	revokedPrefix  = "#revoked/"
	// holderPrefix is followed by a key. The value is the one member whose delegate it has been.
	holderPrefix = "#holder/"
)

func delegateKey(prefix, member string, key []byte) string {
	return prefix + member + "/" + hex.EncodeToString(key)
}

// keys judges signers as of now.
func (l *shared) keys() delegation.Keys {
	return delegation.Keys{
		Ledger: l.name, Members: l.members, Delegates: l.delegates, Branch: wire.BranchOf(l.cutDigest), TimeMs: l.clock.TimeMs,
	}
}

// KeysAt judges signers at a time, since that of an idle ledger stands still.
func (v *View) KeysAt(timeMs int64) delegation.Keys {
	return delegation.Keys{
		Ledger: v.Validators.GetLedger(), Members: v.Members, Delegates: v.Delegates, Branch: wire.BranchOf(v.CutDigest),
		TimeMs: max(timeMs, v.TimeMs),
	}
}

// delegateChanges counts the requests that wait in no lane, in one block.
type delegateChanges struct {
	height  uint64
	byShare map[string]int
}

// count adds one to a share, and returns how many that has had in the block.
func (c *delegateChanges) count(height uint64, share string) int {
	if c.height != height {
		*c = delegateChanges{height, map[string]int{}}
	}
	c.byShare[share]++
	return c.byShare[share]
}

// staff is one member's delegates.
type staff struct {
	l      *state
	member string
}

func (l *roster) loadDelegates() {
	l.delegates = map[string][]*wire.Delegate{}
	l.store.Scan(delegatePrefix, "", func(key string, stored []byte) bool {
		member, _, _ := strings.Cut(strings.Clone(key[len(delegatePrefix):]), "/")
		l.delegates[member] = append(l.delegates[member], decodeStored(bytes.Clone(stored), &wire.Delegate{}))
		return true
	})
}

// change takes a query under the member's own key.
func (s staff) change(asked *wire.DelegateQuery) *wire.Answer {
	page := new(wire.DelegatePage)
	var fault *wire.Fault
	switch {
	case s.l.delegateChanges.count(s.l.chain.Height, s.member) > limits.DelegateChanges:
		fault = s.l.overloaded(reason.DelegatesChanging, s.member, limits.DelegateChanges)
	case asked.GetAdd() != nil:
		fault = s.add(asked.GetAdd())
		page.Delegates = s.only(asked.GetAdd().PublicKey)
	case asked.GetFind() != nil:
		sought := asked.GetFind()
		page.Revoked = s.isRevoked(sought.PublicKey)
		page.Delegates = slices.DeleteFunc(slices.Clone(s.l.delegates[s.member]), func(d *wire.Delegate) bool {
			return d.Name != sought.Name && !bytes.Equal(d.PublicKey, sought.PublicKey)
		})
	default:
		page.Delegates, page.Revoked = s.only(asked.GetRevoke()), true
		fault = s.revoke(asked.GetRevoke())
	}
	if fault != nil {
		return &wire.Answer{Fault: fault}
	}
	return &wire.Answer{Delegates: page}
}

func (s staff) find(key []byte) *wire.Delegate {
	if found := s.only(key); found != nil {
		return found[0]
	}
	return nil
}

func (s staff) only(key []byte) []*wire.Delegate {
	all := s.l.delegates[s.member]
	if place := delegation.Index(all, key); place >= 0 {
		return all[place : place+1]
	}
	return nil
}

func (s staff) isRevoked(key []byte) bool {
	s.l.meter.spent += operationSteps
	return s.l.store.Get(delegateKey(revokedPrefix, s.member, key)) != nil
}

func (s staff) add(grant *wire.Delegate) *wire.Fault {
	l := s.l
	if !l.has(rule.ExpiredKeysStay) {
		s.drop(s.hasExpired)
	}
	staying, before := s.stayingBeside(grant), s.find(grant.PublicKey)
	if !slices.Contains(staying, before) {
		before = nil
	}
	if fault := s.check(grant, before, staying); fault != nil {
		return fault
	}
	s.drop(func(d *wire.Delegate) bool { return !slices.Contains(staying, d) })
	if newest := l.members[s.member].PublicKey; bytes.Equal(before.GetGrantedBy(), newest) {
		grant.GrantedBy = newest
	}
	if !proto.Equal(before, grant) {
		encoded := encode(grant)
		l.meter.spent += 2*operationSteps + len(encoded)/bytesPerStep
		l.store.Set(delegateKey(delegatePrefix, s.member, grant.PublicKey), encoded)
		l.store.Set(holderPrefix+hex.EncodeToString(grant.PublicKey), []byte(s.member))
		others := slices.DeleteFunc(slices.Clone(l.delegates[s.member]), func(d *wire.Delegate) bool { return d == before })
		s.keep(append(others, grant))
	}
	return nil
}

func (s staff) hasExpired(d *wire.Delegate) bool { return d.ExpiresMs < s.l.clock.TimeMs }

// stayingBeside returns the delegates that a grant does not displace. One that has expired can still be renewed, until a grant
// needs its name, its key for another scope, or its place. The first to have expired gives up its place.
func (s staff) stayingBeside(grant *wire.Delegate) []*wire.Delegate {
	sameKey := func(d *wire.Delegate) bool { return bytes.Equal(d.PublicKey, grant.PublicKey) }
	staying := slices.DeleteFunc(slices.Clone(s.l.delegates[s.member]), func(d *wire.Delegate) bool {
		return s.hasExpired(d) && (sameKey(d) && !prolongs(grant, d) || !sameKey(d) && d.Name == grant.Name)
	})
	if len(staying) < limits.Delegates || slices.ContainsFunc(staying, sameKey) {
		return staying
	}
	first := slices.MinFunc(staying, func(a, b *wire.Delegate) int { return cmp.Compare(a.ExpiresMs, b.ExpiresMs) })
	return slices.DeleteFunc(staying, func(d *wire.Delegate) bool { return d == first && s.hasExpired(d) })
}

func (s staff) check(grant, before *wire.Delegate, all []*wire.Delegate) *wire.Fault {
	l := s.l
	switch {
	case s.isRevoked(grant.PublicKey):
		return l.fault(contract.Invalid, reason.DelegateRevoked, s.member)
	case grant.Branch != wire.BranchOf(l.cutDigest):
		return l.fault(contract.Invalid, reason.DelegateStale, l.name)
	case grant.ExpiresMs < l.clock.TimeMs:
		return l.fault(contract.Invalid, reason.DelegateExpired)
	case s.isAnothers(grant.PublicKey):
		return l.fault(contract.Invalid, reason.DelegateShared)
	case slices.ContainsFunc(all, func(d *wire.Delegate) bool { return d != before && d.Name == grant.Name }):
		return l.fault(contract.Invalid, reason.DelegateNamed, s.member, grant.Name)
	case before != nil && !prolongs(grant, before):
		return l.fault(contract.Invalid, reason.DelegateDiffers, s.member, before.Name)
	case before == nil && len(all) >= limits.Delegates:
		return l.fault(request.OverQuota, reason.TooManyDelegates, s.member, limits.Delegates)
	case before == nil && l.meter.disksFull:
		return l.overloaded(reason.DisksFull, l.name)
	}
	return nil
}

// isAnothers keeps a key to one name. Co-signers all sign the same digest, so its signature for one could be moved to the other.
func (s staff) isAnothers(key []byte) bool {
	members := s.l.charter.Members
	s.l.meter.spent += operationSteps + len(members)
	holder := s.l.store.Get(holderPrefix + hex.EncodeToString(key))
	return holder != nil && string(holder) != s.member ||
		slices.ContainsFunc(members, func(m *wire.Member) bool { return m.HasKey(key) })
}

func prolongs(grant, before *wire.Delegate) bool {
	return grant.Name == before.Name && grant.Paired == before.Paired && grant.ExpiresMs >= before.ExpiresMs &&
		slices.Equal(grant.Methods, before.Methods) && slices.Equal(grant.Reads, before.Reads)
}

// revoke also notes a key that is not here, whose grant may be on its way.
func (s staff) revoke(key []byte) *wire.Fault {
	switch {
	case s.isRevoked(key):
		return nil
	case s.l.meter.disksFull && s.find(key) == nil:
		return s.l.overloaded(reason.DisksFull, s.l.name)
	}
	s.l.meter.spent += operationSteps
	s.l.store.Set(delegateKey(revokedPrefix, s.member, key), []byte{1})
	s.l.noteOutcome()
	s.drop(func(d *wire.Delegate) bool { return bytes.Equal(d.PublicKey, key) })
	return nil
}

// dropOrphans ends the delegates of a key that is no longer the member's.
func (s staff) dropOrphans() {
	member := s.l.members[s.member]
	s.drop(func(d *wire.Delegate) bool { return !member.HasKey(d.GrantedBy) })
}

func (s staff) drop(ended func(*wire.Delegate) bool) {
	all := s.l.delegates[s.member]
	if !slices.ContainsFunc(all, ended) {
		return
	}
	for _, d := range all {
		if ended(d) {
			s.l.store.Delete(delegateKey(delegatePrefix, s.member, d.PublicKey))
		}
	}
	s.keep(slices.DeleteFunc(slices.Clone(all), ended))
}

// keep makes a new map, since views share the old one. The list has the store's order.
func (s staff) keep(all []*wire.Delegate) {
	slices.SortFunc(all, func(a, b *wire.Delegate) int { return bytes.Compare(a.PublicKey, b.PublicKey) })
	s.l.meter.spent += len(all) + len(s.l.delegates)
	s.l.delegates = maps.Clone(s.l.delegates)
	s.l.delegates[strings.Clone(s.member)] = all
	if len(all) == 0 {
		delete(s.l.delegates, s.member)
	}
}

func (s staff) list(scope delegation.Scope) *wire.Answer {
	if own := scope.Delegate(); own != nil {
		return &wire.Answer{Delegates: &wire.DelegatePage{Delegates: []*wire.Delegate{own}}}
	}
	return &wire.Answer{Delegates: &wire.DelegatePage{Delegates: s.l.delegates[s.member]}}
}

// named has a line for each delegate. Only its member knows whether a lost block has revoked it, so no reopening renews it.
func (s staff) named() (names []string) {
	for _, d := range s.l.delegates[s.member] {
		name := fmt.Sprintf("delegate %s/%s, of key %x", s.member, d.Name, d.PublicKey)
		if d.Branch != wire.BranchOf(s.l.cutDigest) {
			name += ", once its member has renewed it"
		}
		names = append(names, name)
	}
	return names
}

// manageDelegates answers a query under the member's own key at once, though the member's lane pays for it.
func (l *queries) manageDelegates(query *request.Query) {
	defer l.charge(l.laneFor(l.name, query.Signer), l.spent())
	asked := proto.CloneOf(query.Delegates)
	if grant := asked.GetAdd(); grant != nil {
		grant.GrantedBy = bytes.Clone(query.Claim.Signature.PublicKey)
	}
	answer := staff{l.state, query.Signer}.change(asked)
	answer.Digest = query.AnswerName(false)
	l.emitAnswer(answer)
}
