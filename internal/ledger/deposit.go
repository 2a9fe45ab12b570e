package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
)

// Some proposals are enacted on one ledger alone, and take something away: an expulsion, a change of key, a fence, a guess, or
// any of the grants in grants.go.
// A cut must not give that back. So each ledger deposits them with its peers, which return the deposit in their standings.
//
// The ledger takes a peer's word for the expulsions and keys, as it does for that peer's own. A fence or a guess changes how
// a tree ends, so it is deposited as a token: a hash of the secret that went with the tree's first vote. Only the tree's root
// could forge that, and a root can abort its trees anyway.

// The kinds of token.
const (
	fenceToken = "calltree fence"
	guessToken = "calltree guess"
)

// token is 0 for a tree that has not voted with a secret.
func (p *presence) token(kind string) uint64 {
	if len(p.Secrets) == 0 {
		return 0
	}
	hash := identity.Hash(kind, binary.BigEndian.AppendUint64(nil, p.Secrets[0]))
	return binary.BigEndian.Uint64(hash[:])
}

// makeDeposits waits while the ledger is closed, since it has yet to get the last ones back.
func (l *cuts) makeDeposits() {
	if !l.has(rule.DepositsKept) || l.closed() {
		return
	}
	l.reviseDeposit()
	for _, p := range l.peers {
		if own := l.charter.Deposit; p.Deposited < own.GetVersion() && p.has(rule.DepositsKept) && !l.outOfReach(p) {
			l.levellingWith(p).say(&ledgerpb.Levelling{Deposit: own})
			p.Deposited = own.Version
		}
	}
}

// firstDepositAfter is the lowest version that a deposit has after some number of cuts.
func firstDepositAfter(cuts uint32) uint64 { return uint64(cuts) << 32 }

// reviseDeposit makes a new one after each cut too, which replaces any from the lost blocks.
func (l *cuts) reviseDeposit() {
	c := l.charter
	sinceCut := firstDepositAfter(c.Cuts)
	if c.DepositChecked == sinceCut+c.Enacted {
		return
	}
	c.DepositChecked = sinceCut + c.Enacted
	last := cmp.Or(c.Deposit, &ledgerpb.Deposit{})
	next := &ledgerpb.Deposit{Version: last.Version, RetiredKeys: slices.Clone(c.RetiredKeys), Tokens: l.tokens()}
	next.Activations = l.stillToCome()
	if len(c.Revoked) > 0 {
		next.Revoked, next.Limits = slices.Clone(c.Revoked), c.Limits
	}
	for _, p := range l.peers {
		if p.Expelled {
			next.Expelled = append(next.Expelled, &ledgerpb.ExpelledPeer{Ledger: p.Peer(), Cuts: p.Cuts})
		}
		if cuts := max(p.Cuts, p.DepositedCuts); cuts > 0 {
			next.Accepted = append(next.Accepted, &ledgerpb.ExpelledPeer{Ledger: p.Peer(), Cuts: cuts})
		}
	}
	awaited := last.Version == 0 && len(l.latecomers) > 0 // See vouching_format6.go.
	next.Tag = last.Tag
	if awaited || last.Version < sinceCut || !proto.Equal(last, next) {
		next.Version = max(c.DepositChecked, last.Version+1)
		next.Tag = l.tagOf(next)
		l.rememberDeposit(next, next.Version)
		c.Deposit = next
	}
}

func (l *cuts) tokens() (tokens []uint64) {
	var guesses []*ledgerpb.Settled
	for _, root := range l.peers {
		root.trees.each(func(p *presence) {
			if p.Fenced {
				tokens = append(tokens, p.token(fenceToken))
			}
		})
		guesses = append(guesses, root.fates.Settled...)
	}
	slices.SortStableFunc(guesses, func(a, b *ledgerpb.Settled) int { return cmp.Compare(b.Height, a.Height) })
	for _, guess := range guesses {
		if guess.Token != 0 && !guess.Answered {
			tokens = append(tokens, guess.Token)
		}
	}
	return tokens[:min(len(tokens), limits.DepositedTrees)]
}

func (v peerLosses) keepDeposit(deposit *ledgerpb.Deposit) {
	if deposit.SizeVT() <= limits.DepositBytes {
		v.Deposit = deposit
	}
}

// regainDeposit adds a deposit to the peer's own word, if that is from a lost block.
func (v levelling) regainDeposit(theirs *ledgerpb.Standing) {
	l, deposit := v.l, theirs.Deposit
	if deposit == nil || len(deposit.RetiredKeys) > limits.RetiredKeys {
		return
	}
	if lost, tagged := v.lostParts(deposit); lost {
		l.rememberDeposit(deposit, max(firstDepositAfter(l.charter.Cuts), l.charter.Deposit.GetVersion()+1))
		if !l.closed() { // It has opened without this peer.
			v.adoptLate(deposit.Expelled)
			l.charter.DepositChecked = 0
		}
		l.regainRetired(deposit.RetiredKeys)
		if tagged {
			l.revokeAgain(deposit)
		}
		theirs.RetiredKeys = append(theirs.RetiredKeys, deposit.RetiredKeys...)
		theirs.Expelled = append(deposit.Expelled, theirs.Expelled...)
	}
}

// regainAcceptances takes a deposit that has passed the check of its tag. It does not accept those cuts, which takes their files.
func (l *cuts) regainAcceptances(deposit *ledgerpb.Deposit) {
	for _, accepted := range deposit.Accepted {
		if p := l.streams[accepted.Ledger]; p != nil && accepted.Cuts > max(p.Cuts, p.DepositedCuts) {
			p.DepositedCuts, l.charter.DepositChecked = accepted.Cuts, 0
			if l.mustBeReopened() {
				state := l.changeCut()
				state.Revoked = append(state.Revoked, fmt.Sprintf("the validators of %s from before its cut %d", p.Peer(), accepted.Cuts))
			}
		}
	}
}

// hasLostAcceptance reports whether the validators that are known for a peer had been fenced in a lost block. What they have
// certified may be lost too, and this ledger may have denied it since.
func (p *peer) hasLostAcceptance() bool { return p.Cuts < p.DepositedCuts }

// keepToken follows a guess that relies on the peer's fence or guess. A statement can show those before any deposit has arrived.
func (f *fates) keepToken(token uint64) {
	if token != 0 && !slices.Contains(f.Tokens, token) {
		f.Tokens = append(f.Tokens[max(len(f.Tokens)+1-limits.DepositedTrees, 0):], token)
	}
}

// regainTokens makes the fences and guesses again that the cut has lost.
func (l *cuts) regainTokens(tokens []uint64) {
	slices.Sort(tokens)
	has := func(token uint64) bool {
		_, found := slices.BinarySearch(tokens, token)
		return found && token != 0
	}
	for _, root := range l.peers {
		fenced := root.trees.fences
		root.trees.each(func(p *presence) {
			if has(p.token(guessToken)) {
				l.endSettled(p, false, nil)
			} else if has(p.token(fenceToken)) {
				l.raiseFence(p)
			}
		})
		if root.trees.fences > fenced && !root.Expelled {
			l.expel(root.Peer())
		}
	}
}

// awaitsDeposits reports whether a root's commits must wait, since another peer may yet return a fence or a guess.
func (v peerLosses) awaitsDeposits() bool {
	silent := func(p *peer) bool {
		return p.Restart.GetOwnCut() && p.Restart.Theirs == nil && !p.Expelled && !p.isStranger()
	}
	return v.l.closed() && v.l.charter.Cut.Loss && v.l.has(rule.DepositsKept) && v.Restart.Theirs != nil && v.trees.first != nil &&
		slices.ContainsFunc(v.l.peers, silent)
}
