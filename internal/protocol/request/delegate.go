package request

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// AnyMethod follows a contract's name and a dot in a delegate's methods.
const AnyMethod = "*"

// A mark is a call that only uses up an id, as `batch` does to claim a prefix. MarkMethod follows a ledger's name and a slash.
// With MarkVersion, it does not run even if somebody has deployed a contract of that name.
const (
	MarkMethod  = "batch-prefix.mark"
	MarkVersion = math.MaxUint32
	// MarkBegun ends the id of the mark that gives a name to a file.
	MarkBegun = "-batch-begun"
)

// latestExpiryMs is the end of the year 9999, which every language can still write as a date.
const latestExpiryMs = 253_402_300_799_000

// CheckDelegates refuses a malformed query about delegates.
func CheckDelegates(query *wire.Query) error {
	if len(query.Keys)+len(query.Calls) > 0 || query.Head != "" || query.List != nil || query.Inbox != nil || query.Port != nil {
		return errors.New("a query about delegates can ask for nothing else")
	}
	switch action := query.Delegates.GetAction().(type) {
	case *wire.DelegateQuery_Add:
		return checkDelegate(action.Add)
	case *wire.DelegateQuery_Revoke:
		return identity.CheckKey(action.Revoke)
	case *wire.DelegateQuery_List:
		return nil
	case *wire.DelegateQuery_Find:
		if len(action.Find.GetName()) > limits.NameBytes || len(action.Find.GetPublicKey()) > identity.LongestKeyBytes {
			return errors.New("no delegate has so long a name or a key")
		}
		return nil
	}
	return errors.New("the query about delegates has no action")
}

func checkDelegate(d *wire.Delegate) error {
	switch {
	case d.SizeVT() > limits.DelegateBytes:
		return fmt.Errorf("the delegate takes %d bytes with its methods and prefixes, and the limit is %d",
			d.SizeVT(), limits.DelegateBytes)
	case len(d.GetMethods())+len(d.GetReads()) == 0:
		return errors.New("the delegate needs a method to call or a prefix to read")
	case d.ExpiresMs <= 0 || d.ExpiresMs > latestExpiryMs:
		return errors.New("the delegate needs an expiry, before the year 10000")
	case len(d.GrantedBy) > 0:
		return errors.New("only the ledger says which key granted a delegate")
	}
	for _, method := range d.Methods {
		if _, _, _, ok := SplitMethod(strings.TrimSuffix(method, "."+AnyMethod) + ".any"); ok && strings.HasSuffix(method, AnyMethod) {
			continue
		}
		if _, _, _, ok := SplitMethod(method); !ok {
			return fmt.Errorf("a delegate's method is written ledger/contract.method or ledger/contract.*, not %.200q", method)
		}
	}
	for _, prefix := range d.Reads {
		if ledger, _, cut := strings.Cut(prefix, "/"); !cut || !ValidName(ledger) || !utf8.ValidString(prefix) {
			return fmt.Errorf("a prefix to read is a ledger's name, a slash and any UTF-8 text, not %.200q", prefix)
		}
		if strings.HasSuffix(prefix, "*") {
			return fmt.Errorf("%.200q is a prefix already, so leave out its star", prefix)
		}
	}
	return errors.Join(CheckName("delegate", d.Name), identity.CheckKey(d.PublicKey))
}

// ManagesDelegates reports whether a query is one that only a member's own key may sign.
func (q *Query) ManagesDelegates() bool {
	_, lists := q.Delegates.GetAction().(*wire.DelegateQuery_List)
	return q.Delegates != nil && !lists
}

// Share names the queue in which a query waits for a block. Delegates use their member's, so changes to them have another, or a
// stolen key could crowd out its own revocation. Withdrawals have a third, since each is in a race with the call that it bars.
func (q *Query) Share() string {
	switch {
	case q.ManagesDelegates():
		return q.Signer + "/delegates"
	case q.GetInbox().GetWithdraw() != nil:
		return q.Signer + withdrawalsShare
	}
	return q.Signer
}

const withdrawalsShare = "/withdrawals"

// IsOfWithdrawals reports whether a name from Share is that of a member's withdrawals.
func IsOfWithdrawals(share string) bool { return strings.HasSuffix(share, withdrawalsShare) }

// A query does not say which key is to sign it, and a delegate is shown less than its member. A liar with a delegate's key could
// sign the member's own query, and pass off the answer. So the answer to a delegate is named by that key and then the digest.

// AnswerName returns what names the answer to a query.
func (q *Query) AnswerName(delegated bool) []byte {
	if delegated {
		return slices.Concat(q.Claim.Signature.PublicKey, q.Claim.Digest[:])
	}
	return q.Claim.Digest[:]
}

// SplitAnswerName takes that apart. The key is empty unless a delegate asked.
func SplitAnswerName(name []byte) (key []byte, digest identity.Digest) {
	key = name[:max(len(name)-len(digest), 0)]
	copy(digest[:], name[len(key):])
	return key, digest
}

// SecondClaim returns what the second key of the signer in some place claims about a call.
func SecondClaim(call identity.Digest, place int, second *wire.Countersignature) identity.Claim {
	return identity.Claim{Digest: SignerDigest(call, place, 1), Signature: second.Alone()}
}

// wellFormedPair is wellFormed for a signature that may have a second.
func wellFormedPair(signature *wire.Signature) bool {
	if signature.GetSecond() == nil {
		return wellFormed(signature)
	}
	second := signature.Second.Alone()
	return wellFormed(signature.First()) && wellFormed(second) && !bytes.Equal(signature.PublicKey, second.PublicKey)
}
