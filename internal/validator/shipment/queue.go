package shipment

import (
	"sync"
	"time"

	"harbourline.example/calltree/internal/validator/nodepb"
)

const (
	// queueBytes is how much may wait for slow storage. Past that the oldest blocks are dropped, and the log has a gap, after
	// which a new checkpoint is shipped.
	queueBytes = 64 << 20
	// blockBytes is what a block counts for besides its payload.
	blockBytes = 1 << 10
	// shipmentBytes is the size past which an object of the log is closed.
	shipmentBytes = 4 << 20
)

// Block is a certified block, with the height and the epoch of its header.
type Block struct {
	*nodepb.CertifiedBlock
	Epoch, Height uint64
	at            time.Time
}

func (b Block) bytes() int { return len(b.Payload) + blockBytes }

func (b Block) point() Point { return Point{b.Epoch, b.Height} }

// queue has consecutive blocks that are not known to be in storage. It is safe for concurrent use.
type queue struct {
	mu     sync.Mutex
	blocks []Block
	bytes  int
	// since is when the oldest of them came, or one that has been dropped since the last shipment.
	since time.Time
	// latest is the last that has come, without its payload.
	latest Block
}

func (q *queue) add(block Block) {
	q.mu.Lock()
	defer q.mu.Unlock()
	block.at = time.Now()
	q.latest = block
	q.latest.CertifiedBlock = &nodepb.CertifiedBlock{Certificate: block.Certificate}
	if len(q.blocks) == 0 {
		q.since = block.at
	}
	q.blocks, q.bytes = append(q.blocks, block), q.bytes+block.bytes()
	for q.bytes > queueBytes {
		q.dropFirst()
	}
}

func (q *queue) last() Block {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.latest
}

func (q *queue) dropFirst() {
	q.bytes -= q.blocks[0].bytes()
	q.blocks[0] = Block{}
	q.blocks = q.blocks[1:]
}

// next returns the oldest blocks, as many as go into one object.
func (q *queue) next() (span Span, shipment *nodepb.Shipment) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.blocks) == 0 {
		return span, nil
	}
	span, shipment = Span{Epoch: q.blocks[0].Epoch, First: q.blocks[0].Height}, &nodepb.Shipment{}
	bytes := 0
	for _, block := range q.blocks {
		if block.Epoch != span.Epoch || bytes >= shipmentBytes {
			break
		}
		shipment.Blocks, span.End = append(shipment.Blocks, block.CertifiedBlock), block.Height+1
		bytes += block.bytes()
	}
	return span, shipment
}

// shipped drops the blocks of an epoch that are below a height.
func (q *queue) shipped(span Span) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.blocks) > 0 && q.blocks[0].Epoch == span.Epoch && q.blocks[0].Height < span.End {
		q.dropFirst()
	}
	if len(q.blocks) > 0 {
		q.since = q.blocks[0].at
	}
}

func (q *queue) waited() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.blocks) == 0 {
		return 0
	}
	return time.Since(q.since)
}
