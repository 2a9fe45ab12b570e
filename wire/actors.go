package wire

import (
	"bytes"
	"encoding/hex"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// ActedBy is the mode of the holds by which the first span of a trace names delegates, each as member/name/key. They have no
// field of the outcome, since another signer's program may be of a release that would refuse one.
const ActedBy = "acted by"

// WithActors begins a trace with the delegates that signed its call. Other ledgers write the rest, so it also says that there
// were none if anything there could be taken for one.
func WithActors(trace []byte, actors []*Actor) []byte {
	if len(actors) == 0 && !bytes.Contains(trace, []byte(ActedBy)) {
		return trace
	}
	marks := []*PlannedHold{{Mode: ActedBy}}
	for _, actor := range actors {
		key := actor.Member + "/" + actor.Name + "/" + hex.EncodeToString(actor.PublicKey)
		marks = append(marks, &PlannedHold{Mode: ActedBy, Key: key})
	}
	first, _ := (&Trace{Spans: []*Span{{Holds: marks}}}).MarshalVT() // That never fails.
	return append(first, trace...)
}

// Actors returns the delegates that signed the attempt, in the order of the signers. A brief outcome has none.
func (o *Outcome) Actors() (actors []*Actor) {
	marks, _ := cutActors(o.GetTrace())
	for _, mark := range marks {
		if parts := strings.Split(mark.Key, "/"); len(parts) == 3 {
			key, _ := hex.DecodeString(parts[2]) // The root has written it.
			actors = append(actors, &Actor{Member: parts[0], Name: parts[1], PublicKey: key})
		}
	}
	return actors
}

// FirstSpan returns the span after the actors, or nil. No damage further on in the trace can hide it.
func (o *Outcome) FirstSpan() *Span {
	_, rest := cutActors(o.GetTrace())
	span, _ := cutSpan(rest)
	return span
}

func cutActors(trace []byte) (marks []*PlannedHold, rest []byte) {
	span, rest := cutSpan(trace)
	if len(span.GetHolds()) == 0 || span.Holds[0].Mode != ActedBy {
		return nil, trace
	}
	return span.Holds, rest
}

func cutSpan(trace []byte) (span *Span, rest []byte) {
	first := new(Trace)
	_, _, size := protowire.ConsumeField(trace)
	if size < 0 || proto.Unmarshal(trace[:size], first) != nil || len(first.Spans) == 0 {
		return nil, trace
	}
	return first.Spans[0], trace[size:]
}
