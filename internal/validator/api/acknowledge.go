package api

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

// acknowledgementBytes is far more than a certificate and a stream's head take, except in the last block of an epoch.
const acknowledgementBytes = 2 << 10

// awaitedBatch is a session's wait for a participant to apply one block's commits.
type awaitedBatch struct {
	session  *session
	sequence uint64
}

// await notes the participants of the commits among some leaves that a session is about to be shown. If there are any, it adds
// the leaf that names them.
func (ws *watchers) await(sn *session, result *ledger.Result, leaves []int) []int {
	at := len(result.Leaves) - 1
	for at >= 0 && result.Leaves[at].GetAwaited() == nil { // It is near the end.
		at--
	}
	if !sn.acknowledgements || at < 0 {
		return leaves
	}
	var room [8]*wire.AwaitedStream
	anySent := false
	for _, i := range leaves {
		for _, stream := range request.AppendParticipants(room[:0], result.Leaves[at].GetAwaited(), i, result.Leaves[i].GetOutcome()) {
			queue, wait := ws.awaited[stream.Ledger], awaitedBatch{sn, stream.Sequence}
			anySent = true
			if len(queue) == 0 || queue[len(queue)-1] != wait {
				ws.awaited[stream.Ledger] = append(queue, wait)
			}
		}
	}
	if anySent {
		return append(leaves, at)
	}
	return leaves
}

// endWaits ends the waits for a ledger's batches up to a sequence number, and shows each to a function first.
func (ws *watchers) endWaits(ledger string, sequence uint64, each func(*session)) {
	queue := ws.awaited[ledger]
	for ; len(queue) > 0 && queue[0].sequence <= sequence; queue = queue[1:] {
		each(queue[0].session)
		queue[0].session = nil
	}
	if len(queue) == 0 {
		delete(ws.awaited, ledger)
	} else {
		ws.awaited[ledger] = queue
	}
}

// forgetAcknowledged drops the waits that the ledger's own statements have overtaken.
func (ws *watchers) forgetAcknowledged(view *ledger.View) {
	for name := range ws.awaited {
		if peer := view.Peers[name]; peer != nil {
			ws.endWaits(name, peer.Acknowledged, func(*session) {})
		}
	}
}

// Overhear passes on a participant's word that it has applied commits, as soon as a delivery brings it. A follower sees that
// in its leader's proposal. It has not been checked, since each client checks it anyway. A wait is answered only once, so a
// forgery costs a client one check and its head start.
func (s *Server) Overhear(source string, delivery *wire.Delivery) {
	leaf, size := new(wire.Leaf), delivery.GetCertificate().SizeVT()+delivery.GetHead().SizeVT()
	unsigned := len(delivery.GetCertificate().GetSignature()) == 0
	if unsigned || size > acknowledgementBytes || untrusted.Unmarshal(delivery.GetHead().GetLeaf(), leaf) != nil {
		return
	}
	ws := s.watchers
	ws.mu.Lock()
	defer ws.mu.Unlock()
	var word *wire.Acknowledgement
	ws.endWaits(source, leaf.GetStreamHead().GetApplied(), func(sn *session) {
		if sn.err != nil {
			return
		}
		if word == nil {
			word = proto.CloneOf(&wire.Acknowledgement{Ledger: source, Certificate: delivery.Certificate, Head: delivery.Head})
		}
		if update := sn.room(size); !slices.Contains(update.Acknowledgements, word) {
			update.Acknowledgements = append(update.Acknowledgements, word)
			sn.signal()
		}
	})
}
