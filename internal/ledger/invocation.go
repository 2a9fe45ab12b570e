package ledger

import (
	"strings"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
)

// ReadsPerSample is how many reads of the store there are for each that Config.Sampled is shown. It is prime, so that no
// pattern of reads hides one of them.
const ReadsPerSample = 13

// Invocation is what is known of a call before it runs, from which the keys that it reads may be guessed.
type Invocation struct {
	// Method is empty for the root's search for the id.
	Method        string
	Args          []byte
	Submitter, ID string
}

// IDKeys returns the keys that the search for an id reads.
func (in Invocation) IDKeys() (memo, stub string) {
	return idKey(in.Submitter, in.ID), stubKey(in.Submitter, in.ID)
}

func invocationOf(call *ledgerpb.Call, t *ledgerpb.Tree) Invocation {
	return Invocation{Method: call.Method, Args: call.Args, Submitter: t.Signers[0], ID: t.Id}
}

// EachInvocation yields what executing the block is likely to start. It may run ahead of that, on any goroutine.
func (b *Block) EachInvocation(yield func(Invocation)) {
	for _, parcel := range b.parcels {
		parcel.EachCall(func(call *ledgerpb.Call) { yield(invocationOf(call, call.Tree)) })
	}
	for _, call := range b.Calls {
		yield(Invocation{Submitter: call.Signers[0], ID: call.Id})
		yield(Invocation{Method: call.Method, Args: call.Args, Submitter: call.Signers[0], ID: call.Id})
	}
}

func (l *strand) sample(key string) {
	switch {
	case l.config.Sampled == nil:
	case strings.HasPrefix(key, memoPrefix):
		l.config.Sampled(key, Invocation{})
	case l.host.inside:
		l.config.Sampled(key, invocationOf(l.host.segment.Call, l.host.segment.presence.Tree))
	}
}
