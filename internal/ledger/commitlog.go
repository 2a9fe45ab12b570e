package ledger

import (
	"encoding/binary"
	"encoding/hex"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
)

// Both ends of a stream keep a record of each batch that had commits, so that either can tell the other what a cut has lost.
//
//	#c/PEER/s SEQUENCE SERIAL    what this ledger has sent
//	#c/PEER/t SEQUENCE SERIAL    what it has taken, and applied
//
// A large batch has several records, so the key ends in the record's first serial. From format 8, a record of new commits has
// their place there instead, since serials are random and a log is numbered in the order in which commits are applied.
// Records are kept for the retention of ids. Only a new record makes old ones go, so none is lost while the peer is down.
//
// A root that has lost a commit whose record is gone bars the id by its date. So a participant keeps, for good, the commits whose
// ids have no date or too late a one, as the root keeps their stubs. Both ends keep news of a split for good, since a root that
// has lost it would call the deal applied. They also keep the commits of timers, for which no member would know to look.

const (
	commitLogPrefix = "#c/"
	sentMark        = "s"
	takenMark       = "t"
	// Old records are deleted every few seconds, and only so many in one block.
	pruneEveryMs = 4000
	prunedAtOnce = 1024
)

var commitsField = (*ledgerpb.Record)(nil).ProtoReflect().Descriptor().Fields().ByName("commits").Number()

// commitLog is the records of one direction. It does nothing before format 5.
type commitLog struct {
	*ledgerpb.Records
	ledger *peering
	peer   *peer
	prefix string
	// The record that is being filled: its batch, its first serial, and its commits, encoded.
	sequence, first uint64
	pending         []byte
	// placed counts the records that have had a place in this block.
	placed uint32
	commit ledgerpb.Commit
}

func (l *peering) openCommitLogs(p *peer) {
	prefix := commitLogPrefix + p.Peer() + "/"
	p.sentLog = &commitLog{Records: p.SentRecords, ledger: l, peer: p, prefix: prefix + sentMark}
	p.takenLog = &commitLog{Records: p.TakenRecords, ledger: l, peer: p, prefix: prefix + takenMark}
}

// beginCommitLogs starts the records with a peer, unless there are some. The commits that are on their way get theirs now.
func (l *peering) beginCommitLogs(p *peer) {
	if p.SentRecords != nil || !l.has(rule.Cuts) {
		return
	}
	p.SentRecords = &ledgerpb.Records{Gone: p.Acknowledged(), GoneMs: l.clock.TimeMs, OldestMs: l.clock.ActiveMs}
	p.TakenRecords = &ledgerpb.Records{Gone: p.Received, GoneMs: l.clock.TimeMs, OldestMs: l.clock.ActiveMs}
	l.openCommitLogs(p)
	counted := map[uint64]uint32{}
	for _, sent := range p.Unacknowledged {
		if batch := new(ledgerpb.Batch); batch.UnmarshalVT(sent.Batch) == nil && len(batch.Counted) == len(batch.Commits) {
			for i, serial := range batch.Commits {
				counted[serial] = batch.Counted[i]
			}
		}
	}
	for _, owed := range p.owed {
		p.sentLog.turnTo(owed.sequence)
		tree := &ledgerpb.Tree{Serial: owed.Serial, Signers: []string{owed.Submitter}, Id: owed.Id}
		p.sentLog.add(counted[owed.Serial], tree, owed.Proof)
	}
}

func (c *commitLog) key(sequence uint64) string {
	return string(hex.AppendEncode([]byte(c.prefix), binary.BigEndian.AppendUint64(nil, sequence)))
}

// past sorts after the keys of all of a batch's records.
func (c *commitLog) past(sequence uint64) string { return c.key(sequence) + "~" }

// turnTo says which batch the next commits are in.
func (c *commitLog) turnTo(sequence uint64) {
	if sequence != c.sequence {
		c.flush()
		c.sequence = sequence
	}
}

func (c *commitLog) add(counted uint32, t *ledgerpb.Tree, proof []byte) {
	if c.Records == nil || counted == 0 {
		return
	}
	if len(c.pending) == 0 {
		c.first = t.Serial
	}
	c.commit.Serial, c.commit.Counted, c.commit.Signers, c.commit.Id = t.Serial, counted, t.Signers, t.Id
	c.commit.Parties, c.commit.TimerMarks = t.Firing.GetParties(), t.TimerMarks
	if c.ledger.has(rule.LostCommitsSent) {
		c.commit.Proof = proof
	}
	c.pending = protowire.AppendVarint(protowire.AppendTag(c.pending, commitsField, protowire.BytesType), uint64(c.commit.SizeVT()))
	c.pending = appendEncoded(c.pending, &c.commit)
	c.commit.Signers, c.commit.Id, c.commit.Parties, c.commit.Proof, c.commit.TimerMarks = nil, "", nil, nil, nil
	if len(c.pending) > limits.RecordBytes {
		c.flush()
	}
}

func (c *commitLog) flush() {
	if len(c.pending) > 0 {
		c.writeAs(&ledgerpb.Record{Sequence: c.sequence}, c.nextPlace(c.first), c.pending)
		c.pending = c.pending[:0]
	}
}

func (c *commitLog) endBlock() {
	c.flush()
	c.placed = 0
}

func serialName(serial uint64) string {
	return hex.EncodeToString(binary.BigEndian.AppendUint64(nil, serial))
}

// nextPlace returns a name for a record that sorts after those of its batch so far.
func (c *commitLog) nextPlace(first uint64) string {
	if !c.ledger.has(rule.RecordsKeepOrder) {
		return serialName(first)
	}
	c.placed++
	place := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, c.ledger.chain.Height), c.placed)
	return "p" + hex.EncodeToString(place)
}

// write stores a record under a serial.
func (c *commitLog) write(record *ledgerpb.Record, first uint64) {
	c.writeAs(record, serialName(first), nil)
}

// writeAs stores a record, with any further fields that are encoded already. Like a page of memos, it passes the state digest by,
// which has the batch.
func (c *commitLog) writeAs(record *ledgerpb.Record, name string, more []byte) {
	l := c.ledger
	if record.Sequence <= c.Gone {
		return
	}
	record.TimeMs, record.ActiveMs = l.clock.TimeMs, l.clock.ActiveMs
	value := append(appendEncoded(make([]byte, 0, record.SizeVT()+len(more)), record), more...)
	l.store.Store.Set(c.key(record.Sequence)+name, value)
	l.chain.BytesSinceCheckpoint += uint64(len(value))
	if oldMs := l.clock.ActiveMs - l.charter.Limits.IdRetentionMs; c.OldestMs+pruneEveryMs < oldMs && c.peer.Restart == nil {
		c.prune(oldMs)
	}
}

// prune deletes the records from before a time, but none of a batch that may not have arrived.
func (c *commitLog) prune(oldMs int64) {
	var old []string
	lasting := map[string][]byte{}
	c.ledger.store.Scan(c.prefix, c.past(c.Gone), func(key string, value []byte) bool {
		record := recordHead(value)
		inFlight := c == c.peer.sentLog && record.Sequence > c.peer.Acknowledged()
		if record.Sequence != c.Gone && (record.ActiveMs >= oldMs || inFlight || len(old) >= prunedAtOnce) {
			c.OldestMs = record.ActiveMs
			return false
		}
		old, c.Gone, c.GoneMs = append(old, key), record.Sequence, max(c.GoneMs, record.TimeMs)
		lasting[key] = c.lastingPart(value)
		return true
	})
	for _, key := range old {
		if part := lasting[key]; part != nil {
			c.ledger.store.Store.Set(key, part)
			c.ledger.chain.BytesSinceCheckpoint += uint64(len(part))
		} else {
			c.ledger.store.Store.Delete(key)
		}
	}
}

// newestGoneMs is the time of the last record that has been deleted, or zero.
func (c *commitLog) newestGoneMs() int64 {
	if c.GetGone() == 0 {
		return 0
	}
	return c.GoneMs
}

// lastingPart returns what is kept of an old record, or nil.
func (c *commitLog) lastingPart(value []byte) []byte {
	if !c.ledger.has(rule.UndatedIDsKept) {
		return nil
	}
	record := decodeStored(value, &ledgerpb.Record{})
	record.Commits = slices.DeleteFunc(record.Commits, func(commit *ledgerpb.Commit) bool {
		if _, _, isFiring := request.SplitContractSigner(commit.Signers[0]); isFiring {
			return false
		}
		dateMs, dated := request.IDDate(commit.Id)
		return c == c.peer.sentLog || dated && dateMs <= min(record.TimeMs+limits.IDGraceMs, c.ledger.clock.TimeMs)
	})
	if len(record.Commits)+len(record.Dropped)+len(record.Mended) == 0 {
		return nil
	}
	return encode(record)
}

// serials returns those of the commits in the records of one batch.
func (c *commitLog) serials(sequence uint64) map[uint64]bool {
	serials := map[uint64]bool{}
	c.ledger.store.Scan(c.key(sequence), "", func(_ string, value []byte) bool {
		c.ledger.meter.spent += len(value) / bytesPerStep
		for _, commit := range decodeStored(value, &ledgerpb.Record{}).Commits {
			serials[commit.Serial] = true
		}
		return true
	})
	return serials
}

// recordHead decodes a stored record's number and times, which come before its commits.
func recordHead(value []byte) *ledgerpb.Record {
	end := 0
	for end < len(value) {
		number, _, size := protowire.ConsumeField(value[end:])
		if number >= commitsField {
			break
		}
		end += size
	}
	return decodeStored(value[:end], &ledgerpb.Record{})
}

// endOf returns where some ends say that the batches with the same start as this one came to.
func endOf(ends []uint64, sequence uint64) uint64 {
	end := stream.StartOf(sequence)
	for _, other := range ends {
		if stream.StartOf(other) == stream.StartOf(sequence) {
			end = max(end, other)
		}
	}
	return end
}

// reach notes that the log has all the records up to an end.
func (c *commitLog) reach(end uint64) {
	end = endOf(append(c.Ends, end), end)
	c.Ends = append(slices.DeleteFunc(c.Ends, func(other uint64) bool { return stream.StartOf(other) == stream.StartOf(end) }), end)
	slices.Sort(c.Ends)
}

// unlistedMs returns the time up to which records are gone that a peer with these ends lacks, or 0.
func (c *commitLog) unlistedMs(theirs []uint64) int64 {
	if slices.ContainsFunc(c.Ends, func(end uint64) bool { return endOf(theirs, end) < min(end, c.Gone) }) {
		return max(c.GoneMs, 1)
	}
	return 0
}

// next returns the first record after a key that a peer with these ends lacks, up to the streams' last restart, or nil.
func (c *commitLog) next(after string, theirs []uint64, start uint64) (key string, record *ledgerpb.Record) {
	for {
		record = nil
		c.ledger.store.Scan(c.prefix, after, func(found string, value []byte) bool {
			key, record = found, decodeStored(value, &ledgerpb.Record{})
			return false
		})
		if record == nil || record.Sequence > start {
			return "", nil
		}
		end := endOf(theirs, record.Sequence)
		if record.Sequence > end {
			return key, record
		}
		after = c.past(end)
	}
}
