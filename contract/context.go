package contract

import (
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"time"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/reason"
)

// Context is the segment that a method runs in. It is valid until the method returns.
type Context struct {
	host Host
	run  *run
}

// run is what the copies of one Context share.
type run struct {
	scans     scans
	forwarded bool
	// partial has the type as which each record was read, if that lacks some of its fields.
	partial map[string]reflect.Type
}

func newContext(host Host) Context { return Context{host, new(run)} }

// Ledger is the name of the ledger that runs this segment.
func (c Context) Ledger() string { return c.host.Ledger() }

// ID is the id that the submitter gave the tree's call, escaped by [KeyPart] so that it is safe anywhere in a key. Two
// submitters may choose the same one. A version that was deployed before ids were escaped goes on seeing them as it did.
func (c Context) ID() string { return c.host.ID() }

// RawID is the id exactly as the submitter wrote it. It may hold slashes and other marks, so a submitter can make it look
// like several parts of a key.
func (c Context) RawID() string {
	if host, ok := c.host.(interface{ RawID() string }); ok {
		return host.RawID()
	}
	id, _ := url.PathUnescape(c.host.ID()) // No id holds a % of its own.
	return id
}

// Submitter is the member that submitted the tree's call.
func (c Context) Submitter() string { return c.host.Signers()[0] }

// Signers are the members that signed the tree's call, the submitter first.
func (c Context) Signers() []string { return slices.Clone(c.host.Signers()) }

// Caller is the calling contract as ledger/contract, or empty at the root of the tree.
func (c Context) Caller() string { return c.host.Caller() }

// Time is the root ledger's time when the tree started. It is the same in every segment.
func (c Context) Time() time.Time { return time.UnixMilli(c.host.TimeMs()).UTC() }

// SignedBy reports whether a member signed the tree's call.
func (c Context) SignedBy(member string) bool { return slices.Contains(c.host.Signers(), member) }

// RequireSigner rejects the call as unauthorized unless the member signed it.
func (c Context) RequireSigner(member string) {
	if !c.SignedBy(member) {
		c.fail(Unauthorized, reason.MissingSignature, strconv.Quote(member))
	}
}

// Reject aborts the whole tree for good, and does not return. The call's signers see the code and the reason.
// The reason is certified, so the text of an error whose type is from Go's own packages is left out of it.
func (c Context) Reject(code, format string, args ...any) {
	c.host.Reject(code, ownWords(c.host, format, args...))
}

// fail is Reject for a fault that this package finds.
func (c Context) fail(code string, cause reason.Cause, details ...any) {
	fault.New(cause, details...).Reject(c.host, code)
}

// Emit records an event, which appears only if the tree commits.
func (c Context) Emit(name string, data any) {
	c.host.Emit(name, operand(c, data))
}
