package stream

import "harbourline.example/calltree/internal/warm"

// These fetch into the processor's cache the messages of a batch that come a little after the nth.

const (
	// recordLead is beyond the point at which the ledger reads a message in order to fetch its tree.
	recordLead = 14
	rootLead   = 11
	bytesLead  = 2
)

func ahead[T any](list []T, n int) T { return list[min(n, len(list)-1)] }

// WarmCalls fetches calls.
func (in *Inbound) WarmCalls(n int) { warm.List(ahead(in.calls, n+bytesLead)) }

// WarmResults fetches results.
func (in *Inbound) WarmResults(n int) {
	warm.Record(ahead(in.Results, n+recordLead))
	result := ahead(in.Results, n+rootLead)
	warm.String(result.Root)
	warm.List(result.Hops)
	result = ahead(in.Results, n+bytesLead)
	warm.Bytes(result.Token)
	warm.Bytes(result.Value)
	for _, hop := range result.Hops {
		warm.Record(hop)
	}
	for _, hop := range ahead(in.Results, n+1).Hops {
		warm.Bytes(hop.Fields)
	}
}

// WarmVotes fetches votes.
func (in *Inbound) WarmVotes(n int) {
	warm.Record(ahead(in.Votes, n+recordLead))
	warm.Bytes(ahead(in.Votes, n+bytesLead).Trace)
}
