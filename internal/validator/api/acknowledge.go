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

// awaitedCommit is a commit that a session has been shown, with how many of its participants' words it has yet to be given.
type awaitedCommit struct {
	session *session
	unheard int
}

// acknowledged reports whether the session has been given the word of every participant.
func (c *awaitedCommit) acknowledged() bool { return c != nil && c.unheard == 0 }

// awaitedBatch is the wait for one participant to apply a commit.
type awaitedBatch struct {
	*awaitedCommit
	sequence uint64
}

// namesAt returns the place of the leaf that names the participants of a block's commits, or -1.
func namesAt(result *ledger.Result) int {
	at := len(result.Leaves) - 1
	for at >= 0 && result.Leaves[at].GetAwaited() == nil { // It is near the end.
		at--
	}
	return at
}

// await notes the participants of a leaf that a session is about to be shown. It returns nil if there are none.
func (ws *watchers) await(sn *session, result *ledger.Result, leaf, names int) *awaitedCommit {
	if !sn.acknowledgements || names < 0 {
		return nil
	}
	var room [8]*wire.AwaitedStream
	streams := request.AppendParticipants(room[:0], result.Leaves[names].GetAwaited(), leaf, result.Leaves[leaf].GetOutcome())
	if len(streams) == 0 {
		return nil
	}
	commit := &awaitedCommit{sn, len(streams)}
	for _, stream := range streams {
		ws.awaited[stream.Ledger] = append(ws.awaited[stream.Ledger], awaitedBatch{commit, stream.Sequence})
	}
	return commit
}

// endWaits ends the waits for a ledger's batches up to a sequence number, and shows each to a function first.
func (ws *watchers) endWaits(ledger string, sequence uint64, each func(*awaitedCommit)) {
	queue := ws.awaited[ledger]
	for ; len(queue) > 0 && queue[0].sequence <= sequence; queue = queue[1:] {
		each(queue[0].awaitedCommit)
		queue[0].awaitedCommit = nil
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
			ws.endWaits(name, peer.Acknowledged, func(*awaitedCommit) {})
		}
	}
}

// Overhear passes on a participant's word that it has applied commits, as soon as a delivery brings it. A follower sees that
// in its leader's proposal. It has not been checked, since each client checks it anyway. A wait is answered only once, so a
// forgery costs a client one check and its head start. Only a commit's last word is of use at once, so the others wait for it,
// or for any other update.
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
	ws.endWaits(source, leaf.GetStreamHead().GetApplied(), func(commit *awaitedCommit) {
		sn := commit.session
		if sn.err != nil {
			return
		}
		if word == nil {
			word = proto.CloneOf(&wire.Acknowledgement{Ledger: source, Certificate: delivery.Certificate, Head: delivery.Head})
		}
		if update := sn.room(0); !slices.Contains(update.Acknowledgements, word) {
			update.Acknowledgements = append(update.Acknowledgements, word)
			sn.grow(size)
			sn.charge()
		}
		commit.unheard--
		if commit.acknowledged() {
			sn.rouse()
		}
	})
}
