package snapshot

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/golang/snappy"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/store"
)

// A pin keeps old state and old blocks on disk, and makes this validator read its whole state. So a peer has one pin at
// a time, and both its rest between pins and the life of a pin grow with the time that the reading took. An asker on
// a slow link keeps its pin beyond that life for as long as it makes progress, unless this validator's disk is nearly full.
const (
	pinIdle     = 30 * time.Second
	pinLife     = time.Minute
	lifePerRead = 100
	restPerRead = 2
	pinStall    = 5 * time.Minute
	// A vouch may be large and still on its way, so it is repeated less and less often.
	firstRepeat = time.Second
	// All of a ledger's validators read their states at the same moment, so on crowded machines they rest between parts.
	partsPerRest = 16
	restPerWait  = 4
)

const requestBytes = 64

// Server offers a validator's checkpoints to the others.
type Server struct {
	Config
	// ctx ends with Close.
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	// readingRecord is held while a whole record is in memory.
	readingRecord sync.Mutex

	mu     sync.Mutex
	held   []*checkpoint // oldest first
	pins   map[order.NodeKey]*pin
	buffer []byte
	// floor is the height below which no checkpoint is listed.
	floor uint64
	trail trail
}

type checkpoint struct {
	height uint64
	state  *store.Snapshot
	// recordBytes is what its record takes of the disk. It is withdrawn once newer ones have taken its room.
	recordBytes int64
	withdrawn   bool
	whole       parcel
	// readers counts the parcels that are being described.
	readers int
}

// parcel is a checkpoint as it is copied: whole, or as the steps that have led to it.
type parcel struct {
	steps      []step
	describing bool
	*description
}

func (p *parcel) since() []byte {
	if p.steps == nil {
		return nil
	}
	return p.steps[0].since
}

type description struct {
	vouch *nodepb.Vouch
	// What the ledger had in flight is the last savedBytes of the record, and is read again for each of its parts.
	savedBytes, savedParts int
	// Changes have pieces instead of runs.
	runs   []run
	pieces []piece
	took   time.Duration
}

// run is where one part lies: among the keys that follow one, past so many bytes.
type run struct {
	after   []byte
	skipped int
}

type pin struct {
	*checkpoint
	*parcel
	began, used time.Time
	// reached is one more than the highest part that has been asked for, and reachedAt when that was.
	reached   int
	reachedAt time.Time
	vouchAt   time.Time
	repeat    time.Duration
}

func (s *Server) lapsed(p *pin) bool {
	old := p.description != nil && time.Since(p.began) > pinLife+lifePerRead*p.took
	return time.Since(p.used) > pinIdle || old && (time.Since(p.reachedAt) > pinStall || s.Cramped != nil && s.Cramped())
}

// NewServer returns a server with no checkpoint.
func NewServer(config Config) *Server {
	ctx, cancel := context.WithCancel(context.Background())
	return &Server{Config: config, ctx: ctx, cancel: cancel, pins: map[order.NodeKey]*pin{}}
}

// Add takes over the newest checkpoint. It returns the height of the oldest one that is still offered.
func (s *Server) Add(height uint64, state *store.Snapshot) (oldest uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held = append(s.held, &checkpoint{height: height, state: state, recordBytes: state.RecordFileBytes()})
	s.withdrawOld()
	wanted := slices.Clone(s.pinnable())
	for peer, p := range s.pins {
		if s.lapsed(p) {
			delete(s.pins, peer)
		} else {
			wanted = append(wanted, p.checkpoint)
		}
	}
	s.held = slices.DeleteFunc(s.held, func(c *checkpoint) bool {
		unwanted := c.readers == 0 && !slices.Contains(wanted, c)
		if unwanted {
			c.state.Close()
		}
		return unwanted
	})
	return s.held[0].height
}

// Expect stops listing the checkpoints below one that is about to be added. An asker then waits a moment for that one, and has
// fewer blocks to replay.
func (s *Server) Expect(height uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.floor = height
}

// Receive answers a validator of this ledger, which may be lying. It may take as long as reading one part does.
func (s *Server) Receive(from order.NodeKey, message []byte) {
	var request nodepb.Transfer
	if len(message) > requestBytes || proto.Unmarshal(message, &request) != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return
	}
	switch step := request.GetStep().(type) {
	case *nodepb.Transfer_List:
		s.list(from, &request)
	case *nodepb.Transfer_Pin:
		s.pin(from, step.Pin, request.GetSince())
	case *nodepb.Transfer_Fetch:
		s.fetch(from, step.Fetch)
	}
}

// Close releases the checkpoints.
func (s *Server) Close() {
	s.mu.Lock()
	s.cancel()
	s.mu.Unlock()
	s.workers.Wait()
	for _, c := range s.held {
		c.state.Close()
	}
}

// withdrawOld stops offering the checkpoints that there is no room for. A disk that is nearly full keeps only the last record.
func (s *Server) withdrawOld() {
	room := int64(heldRecordBytes)
	if s.Cramped != nil && s.Cramped() {
		room = 0
	}
	for age := range s.held {
		c := s.held[len(s.held)-1-age]
		room -= c.recordBytes
		c.withdrawn = c.withdrawn || age >= heldCheckpoints || age > 0 && room < 0
	}
}

func (s *Server) pinnable() []*checkpoint {
	first := len(s.held)
	for first > 0 && !s.held[first-1].withdrawn {
		first--
	}
	return s.held[first:]
}

// list leaves out what others have pinned. Or else two liars could lure the asker to a height that it can never have.
func (s *Server) list(to order.NodeKey, request *nodepb.Transfer) {
	held, since := &nodepb.Held{}, request.GetSince()
	for _, c := range s.pinnable() {
		if c.height >= s.floor && (len(since) == 0 || s.trail.between(since, c.height) != nil) {
			held.Heights = append(held.Heights, c.height)
		}
	}
	if request.GetReached() > 0 && len(held.Heights) > 0 {
		held.ChangedBytes = uint64(s.trail.bytesAfter(request.GetReached()))
	}
	if p := s.pins[to]; p != nil && bytes.Equal(p.since(), since) {
		held.Heights, p.used = append(held.Heights, p.height), time.Now()
	}
	s.answer(to, held, since)
}

func (s *Server) pin(peer order.NodeKey, height uint64, since []byte) {
	if len(since) > 0 && s.stale() != nil {
		return
	}
	p := s.pins[peer]
	if p == nil || p.height != height || !bytes.Equal(p.since(), since) {
		newest := s.pinnable()
		i := slices.IndexFunc(newest, func(c *checkpoint) bool { return c.height == height })
		resting := p != nil && (p.describing || p.description != nil && time.Since(p.began) < restPerRead*p.took)
		steps := s.trail.between(since, height)
		if i < 0 || resting || len(since) > 0 && steps == nil {
			return
		}
		p = &pin{checkpoint: newest[i], parcel: s.parcelOf(newest[i], steps), began: time.Now(), repeat: firstRepeat}
		s.pins[peer] = p
	}
	p.used = time.Now()
	if p.description != nil && p.used.After(p.vouchAt) {
		p.vouchAt, p.repeat = p.used.Add(p.repeat), min(2*p.repeat, pinIdle)
		s.send(peer, &nodepb.Transfer{Step: &nodepb.Transfer_Vouch{Vouch: p.vouch}})
	} else if p.description == nil && !p.describing {
		p.describing = true
		p.readers++
		s.workers.Go(func() {
			described, err := s.describe(p.checkpoint, p.steps)
			if err != nil && s.ctx.Err() == nil {
				s.Log.Warn("cannot offer a snapshot", "height", height, "error", err)
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			p.description, p.describing = described, false
			p.readers--
		})
	}
}

// parcelOf lets askers share a parcel, as the seats of one site do.
func (s *Server) parcelOf(c *checkpoint, steps []step) *parcel {
	if steps == nil {
		return &c.whole
	}
	for _, p := range s.pins {
		if p.checkpoint == c && len(p.steps) == len(steps) {
			return p.parcel
		}
	}
	return &parcel{steps: steps}
}

func (s *Server) describe(c *checkpoint, steps []step) (*description, error) {
	began := time.Now()
	d, manifest := &description{}, &nodepb.Manifest{Height: c.height}
	err := s.describeRecord(c, d, manifest)
	if err != nil {
		return nil, err
	}
	if steps == nil {
		err = s.describeState(c, d, manifest)
	} else {
		err = s.describeChanges(steps, d, manifest)
	}
	if err != nil {
		return nil, err
	}
	d.vouch, err = s.vouch(manifest)
	d.took = time.Since(began)
	return d, err
}

func (s *Server) describeRecord(c *checkpoint, d *description, manifest *nodepb.Manifest) error {
	s.readingRecord.Lock()
	defer s.readingRecord.Unlock()
	record, err := c.state.Record()
	if err != nil {
		return err
	}
	saved, err := savedIn(record)
	for part := range slices.Chunk(saved, partBytes) {
		manifest.Parts = append(manifest.Parts, hashPart(part)...)
		d.savedParts++
	}
	d.savedBytes, manifest.Version, manifest.RecordParts = len(saved), limits.Written(ledger.FormatOf(saved)), uint32(d.savedParts)
	return err
}

// savedIn returns, without copying it, what the ledger had in flight at a checkpoint. That is the last field of its record.
func savedIn(record []byte) ([]byte, error) {
	wanted := new(nodepb.Checkpoint).ProtoReflect().Descriptor().Fields().ByName("saved").Number()
	for len(record) > 0 {
		number, _, size := protowire.ConsumeField(record)
		if size < 0 || number == wanted && size < len(record) {
			return nil, errors.New("the checkpoint's record is malformed")
		}
		if number == wanted {
			saved, _ := protowire.ConsumeBytes(record[protowire.SizeTag(number):])
			return saved, nil
		}
		record = record[size:]
	}
	return nil, nil
}

func (s *Server) describeState(c *checkpoint, d *description, manifest *nodepb.Manifest) (err error) {
	for after, part := []byte(nil), []byte(nil); s.ctx.Err() == nil; {
		var last []byte
		s.gently(func() { part, last, err = c.state.ReadRun(after, part, partBytes) })
		if err != nil || len(part) == 0 {
			return err
		}
		for n, piece := range slices.Collect(slices.Chunk(part, largestPart)) {
			manifest.Parts = append(manifest.Parts, hashPart(piece)...)
			d.runs = append(d.runs, run{after, n * largestPart})
		}
		after = last
		if s.Crowding != nil {
			time.Sleep(s.Crowding() / partsPerRest)
		}
	}
	return s.ctx.Err()
}

// gently rests after some work if that had to wait for a core. When a site returns, every validator of a machine reads its state
// at once, and Crowding shows that only a second or two later.
func (s *Server) gently(work func()) {
	if s.CPUTime == nil {
		work()
		return
	}
	began := time.Now()
	used := s.CPUTime(work)
	time.Sleep(restPerWait * min(time.Since(began)-used, used/2))
}

func (s *Server) vouch(manifest *nodepb.Manifest) (*nodepb.Vouch, error) {
	encoded, err := proto.Marshal(manifest)
	if err != nil {
		return nil, err
	}
	signature, err := identity.Sign(s.Key, Digest(s.Consortium, s.Ledger, encoded))
	return &nodepb.Vouch{Manifest: encoded, Signature: signature.GetSignature()}, err
}

func (s *Server) fetch(peer order.NodeKey, wanted *nodepb.Part) {
	p := s.pins[peer]
	if p == nil || p.height != wanted.GetHeight() || p.description == nil {
		return
	}
	index := int(wanted.GetIndex())
	if p.reached <= index && index < p.savedParts+len(p.runs)+len(p.pieces) {
		p.reached, p.reachedAt = index+1, time.Now()
	}
	var data []byte
	switch {
	case index < p.savedParts:
		left := p.savedBytes - index*partBytes
		data = make([]byte, min(left, partBytes))
		_ = p.state.ReadRecordEnd(data, left) // The peer finds that the part does not match.
	case index < p.savedParts+len(p.runs):
		// The store reports its own failure, and the peer finds that the part does not match.
		at := p.runs[index-p.savedParts]
		s.buffer, _, _ = p.state.ReadRun(at.after, s.buffer, partBytes)
		data = s.buffer[min(at.skipped, len(s.buffer)):min(at.skipped+largestPart, len(s.buffer))]
	case index < p.savedParts+len(p.pieces):
		s.buffer, _ = p.pieces[index-p.savedParts].read(p.steps, s.buffer)
		data = s.buffer
	}
	part := &nodepb.Part{Height: p.height, Index: wanted.GetIndex(), Data: snappy.Encode(nil, data)}
	s.send(peer, &nodepb.Transfer{Step: &nodepb.Transfer_Part{Part: part}})
}
