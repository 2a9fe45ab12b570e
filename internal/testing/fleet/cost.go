package fleet

import (
	"time"

	"harbourline.example/calltree/internal/ledger"
	simplex "harbourline.example/calltree/internal/order/simplex/replica"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
)

// smallBytes covers any message that has no requests or batches in it, but for long runs of certificates.
const smallBytes = 4 << 10

// traffic compares what validators were given to carry with what they sent.
type traffic struct {
	// offeredBytes are those of clients' requests, of batches, and of what liars have proposed and forwarded.
	offeredBytes int
	// sentBytes are those that honest validators sent to each other, beyond smallBytes in each message.
	sentBytes int
	// upsets counts the faults and the changes of leader, after each of which all that is under way may be sent again.
	upsets int
}

// noteOffered allows a request one more place in a block.
func (g *group) noteOffered(raw []byte) {
	g.offeredBytes += len(raw)
	g.places[string(raw)]++
}

func (l *link) noteSent(message mesh.Message) {
	if l.from.honest() && l.to.honest() {
		l.from.sentBytes += max(len(message.Bytes)-smallBytes, 0)
	} else if !l.from.honest() && message.Channel == mesh.Pool {
		offer, _ := decode(message.Channel, message.Bytes).(*nodepb.Offer)
		for _, raw := range offer.GetCalls() {
			l.to.noteOffered(raw)
		}
	}
}

// checkRepeats allows a leader to order again what was under way when a proposal was lost, but not to go on doing so.
func (g *group) checkRepeats(payload []byte, block *ledger.Block, result *ledger.Result) {
	const mostInARow = 12
	g.largestBlock = max(g.largestBlock, len(payload))
	for _, batch := range result.Batches {
		g.offeredBytes += len(batch.Bytes)
	}
	if g.honest[block.Hash] == nil {
		g.offeredBytes += len(payload)
		return
	}
	if result.Skipped || len(block.Calls) == 0 {
		return
	}
	repeats := false
	for _, call := range block.Calls {
		if g.places[string(call.Raw)] == 0 {
			repeats = true
		} else {
			g.places[string(call.Raw)]--
		}
	}
	g.repeating++
	if !repeats {
		g.repeating = 0
		return
	}
	g.Tally["blocks that repeat a call"]++
	if g.repeating > mostInARow {
		g.Violate(Once, "the last %d blocks of %s with calls in them each repeat one", g.repeating, g.name)
	}
}

// checkTraffic allows each byte one trip to the leader and six from it, and as many again.
func (f *Fleet) checkTraffic() {
	const trips, slack = 14, 256 << 10
	if f.sentBytes > (trips*f.offeredBytes+slack)*(1+f.upsets) {
		f.Violate(Frugal, "%d bytes were offered, and %d sent, through %d upsets", f.offeredBytes, f.sentBytes, f.upsets)
	}
}

// read takes the time of reading the log. A validator may read all of it as it starts.
func (r *replica) read(bytes int) {
	const bytesPerSecond = 500 << 20
	r.reading = true
	r.threads.sleep(time.Duration(bytes) * time.Second / bytesPerSecond)
	r.reading = false
	if r.running() {
		r.unusedBytes += bytes
	}
}

// noteUsed accounts for a block or a message that may have come from the log.
func (r *replica) noteUsed(bytes int) {
	const framing = 256
	r.unusedBytes = max(r.unusedBytes-bytes-framing, 0)
}

// checkReads allows for the blocks that the engine has read and that wait to be executed. A peer pays for what it is sent,
// so any other read would be work that it can cause for nothing.
func (r *replica) checkReads() {
	if r.honest() && !r.reading && r.unusedBytes > 2*simplex.Deliveries*(r.largestBlock+smallBytes)+r.waitingBytes() {
		r.Violate(Thrifty, "%s has read %d bytes of its log to no purpose", r.member.Name, r.unusedBytes)
	}
}

// waitingBytes allows for waiting blocks that are larger than any that has been executed. A leader proposes only a few blocks
// ahead, so the allowance soon lapses.
func (g *group) waitingBytes() int {
	largest := g.largestBlock
	for _, b := range g.chain[max(len(g.chain)-1-simplex.Deliveries, 0):] {
		largest = max(largest, b.proposed)
	}
	return simplex.Deliveries * (largest - g.largestBlock)
}
