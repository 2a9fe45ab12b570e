// Package blocklog is a Simplex validator's disk: the blocks that it holds, which of them are final, and its pledge.
//
// The log is append-only, and every record stands alone: a block under its hash, a finalization, a whole pledge, or
// the digest of a header that the validator signed. Whatever subset of them survives is therefore true, and recovery only
// has to leave out what fails its checksum. A lost block is fetched again. A lost pledge is a rewound disk, which the
// replica expects after any restart.
package blocklog

import (
	"cmp"
	"fmt"
	"iter"
	"maps"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
)

// recentBlocks is how many of the latest blocks stay in memory, so that delivering them reads nothing.
const recentBlocks = 16

// Hash names a block.
type Hash = [32]byte

// Position is a place in the chain. An epoch may finalize blocks past its end, so a height alone is not enough.
type Position struct {
	Epoch, Height uint64
}

// Final is what is known of the final block at a position.
type Final struct {
	Hash Hash
	// finalization is where the block's own certificate is. It has none if it is final only through a descendant.
	finalization place
}

// Certified reports whether the block has a finalization of its own.
func (f Final) Certified() bool {
	return f.finalization.file != nil
}

// place is where a record is.
type place struct {
	file   *file
	offset int64
}

// stored is where a block is, and enough of it to follow the chain without reading it.
type stored struct {
	Position
	place
	// parent is zero for an epoch's first block.
	parent Hash
	size   int
}

// Config says where a log is.
type Config struct {
	FS  vfs.FS
	Dir string
	// FileBytes is the size past which a new file is started.
	FileBytes int64
	// Checkpoint is the height of the application's state on disk. Open may drop blocks that are far below it.
	Checkpoint uint64
	// KeepBytes is how much of the log Open keeps in any case.
	KeepBytes int64
	// Seed chooses the salts of new files. Whoever can guess it could make a payload that passes for a record.
	Seed uint64
}

// Log is not safe for concurrent use. Once a write has failed, nothing more is written.
type Log struct {
	Config
	files   []*file
	spares  []*file
	buffer  []byte
	damaged int
	err     error
	// unwritten are the last records of the newest file.
	unwritten []byte

	// pledge is the latest, and pledged the file that has it.
	pledge  *simplexpb.Pledge
	pledged *file
	// carried are the records that Open is to move into the new file.
	carried []*simplexpb.Record
	blocks  map[Hash]stored
	finals  map[Position]Final
	// gaps are the positions whose final block is known only by its hash.
	gaps map[Position]struct{}
	// signed has the digests that were recorded before the log was opened, for the heights above the checkpoint.
	signed map[uint64]*simplexpb.SignedHeader
	// floor is the lowest height that has not been pruned.
	floor  uint64
	recent []*simplexpb.StoredBlock
}

// Open reads the log in a folder, or begins one.
func Open(config Config) (*Log, error) {
	l := &Log{Config: config, blocks: map[Hash]stored{}, finals: map[Position]Final{}, gaps: map[Position]struct{}{}}
	l.signed = map[uint64]*simplexpb.SignedHeader{}
	l.err = l.recover()
	l.startFile()
	l.err = l.Sync()
	if l.err == nil && len(l.carried) > 0 {
		l.moveCarried(l.files[len(l.files)-2])
	}
	if l.err != nil {
		return nil, fmt.Errorf("opening the block log: %w", l.Close())
	}
	return l, nil
}

// Damaged is how many stretches of the log Open could not read, not counting a torn last write.
func (l *Log) Damaged() int {
	return l.damaged
}

// Pledge returns the latest pledge, or nil.
func (l *Log) Pledge() *simplexpb.Pledge {
	return l.pledge
}

// SetPledge replaces the pledge.
func (l *Log) SetPledge(pledge *simplexpb.Pledge) {
	l.append(&simplexpb.Record{Entry: &simplexpb.Record_Pledge{Pledge: pledge}})
}

// AddSigned records the headers that the application has signed. They become durable with the next Sync.
func (l *Log) AddSigned(signed []order.Signed) {
	for _, s := range signed {
		header := &simplexpb.SignedHeader{Height: s.Height, Digest: s.Digest, Block: s.Anticipated}
		l.append(&simplexpb.Record{Entry: &simplexpb.Record_Signed{Signed: header}})
	}
}

// Signed returns the digest that had been recorded for a block when the log was opened, or nil.
func (l *Log) Signed(height uint64, block Hash) []byte {
	if signed := l.signed[height]; len(signed.GetBlock()) == 0 || toHash(signed.Block) == block {
		return signed.GetDigest()
	}
	return nil
}

// Anticipated returns the block that had been signed at a height before it was final, if any, and the digest of its header.
func (l *Log) Anticipated(height uint64) (Hash, []byte) {
	return toHash(l.signed[height].GetBlock()), l.signed[height].GetDigest()
}

// SignedHeights returns those for which a digest had been recorded when the log was opened, in no order.
func (l *Log) SignedHeights() iter.Seq[uint64] { return maps.Keys(l.signed) }

// Add stores a block, unless it is there already or has been pruned.
func (l *Log) Add(hash Hash, block *simplexpb.Block) {
	if l.Has(hash) || block.Height < l.floor {
		return
	}
	entry := &simplexpb.StoredBlock{Hash: hash[:], Block: block}
	l.append(&simplexpb.Record{Entry: &simplexpb.Record_Block{Block: entry}})
	if len(l.recent) == recentBlocks {
		l.recent = append(l.recent[:0], l.recent[1:]...)
	}
	l.recent = append(l.recent, entry)
}

// Has reports whether a block is stored.
func (l *Log) Has(hash Hash) bool {
	_, found := l.blocks[hash]
	return found
}

// Synced reports whether a block is stored, and would survive a power cut.
func (l *Log) Synced(hash Hash) bool {
	block, found := l.blocks[hash]
	return found && block.offset < block.file.synced
}

// Parent returns the hash of a block's parent, if the block is stored.
func (l *Log) Parent(hash Hash) (Hash, bool) {
	block, found := l.blocks[hash]
	return block.parent, found
}

// Height returns a stored block's height without reading it, or else 0.
func (l *Log) Height(hash Hash) uint64 {
	return l.blocks[hash].Height
}

// Size returns the size of a block's payload, if the block is stored.
func (l *Log) Size(hash Hash) (int, bool) {
	block, found := l.blocks[hash]
	return block.size, found
}

// Block returns a stored block, or nil. One that can no longer be read is forgotten, and so leaves a gap if it is final.
func (l *Log) Block(hash Hash) *simplexpb.Block {
	where, found := l.blocks[hash]
	if !found {
		return nil
	}
	for _, entry := range l.recent {
		if Hash(entry.Hash) == hash {
			return entry.Block
		}
	}
	record, err := l.read(where.file, where.offset)
	if err != nil {
		delete(l.blocks, hash)
		l.descend(where.Position)
	}
	return record.GetBlock().GetBlock()
}

// Finalize records that a block, and so each of its ancestors, is final. The blocks may come before or after.
func (l *Log) Finalize(finalization *simplexpb.Certificate) {
	l.append(&simplexpb.Record{Entry: &simplexpb.Record_Finalization{Finalization: finalization}})
}

// Final returns what is known to be final at a position.
func (l *Log) Final(at Position) (Final, bool) {
	final, found := l.finals[at]
	return final, found
}

// Finalization returns a final block's own certificate, or nil if it has none that can be read.
func (l *Log) Finalization(final Final) *simplexpb.Certificate {
	if !final.Certified() {
		return nil
	}
	record, _ := l.read(final.finalization.file, final.finalization.offset)
	return record.GetFinalization()
}

// Latest returns an epoch's highest finalization, or nil.
func (l *Log) Latest(epoch uint64) *simplexpb.Certificate {
	latest := Position{Epoch: epoch}
	for at := range l.finals {
		if at.Epoch == epoch {
			latest.Height = max(latest.Height, at.Height)
		}
	}
	return l.Finalization(l.finals[latest])
}

// Top returns the highest height that is final in any epoch, or 0.
func (l *Log) Top() (height uint64) {
	for at := range l.finals {
		height = max(height, at.Height)
	}
	return height
}

// GoesPast reports whether it holds a final block above a position in that epoch.
func (l *Log) GoesPast(end Position) bool {
	for at, final := range l.finals {
		if at.Epoch == end.Epoch && at.Height > end.Height && l.Has(final.Hash) {
			return true
		}
	}
	return false
}

// Gap returns the top of the lowest run of heights, from a position upwards, whose final blocks are known only by their
// hashes, or else 0.
func (l *Log) Gap(from Position) (height uint64, hash Hash) {
	for at := range l.gaps {
		if at.Epoch == from.Epoch && at.Height >= from.Height {
			height = min(cmp.Or(height, at.Height), at.Height)
		}
	}
	for height != 0 && l.isGap(Position{from.Epoch, height + 1}) {
		height++
	}
	return height, l.finals[Position{from.Epoch, height}].Hash
}

func (l *Log) isGap(at Position) bool {
	_, found := l.gaps[at]
	return found
}

// Prune forgets everything below a height.
func (l *Log) Prune(below uint64) {
	if below <= l.floor {
		return
	}
	l.floor = below
	maps.DeleteFunc(l.blocks, func(_ Hash, block stored) bool { return block.Height < below })
	maps.DeleteFunc(l.finals, func(at Position, _ Final) bool { return at.Height < below })
	maps.DeleteFunc(l.gaps, func(at Position, _ struct{}) bool { return at.Height < below })
	l.dropFiles()
}

// index takes in a record, whether it has just been written or is being replayed.
func (l *Log) index(record *simplexpb.Record, f *file, offset int64) {
	switch entry := record.Entry.(type) {
	case *simplexpb.Record_Pledge:
		l.pledge, l.pledged = entry.Pledge, f
	case *simplexpb.Record_Signed:
		f.top = max(f.top, entry.Signed.GetHeight())
	case *simplexpb.Record_Block:
		block := entry.Block.GetBlock()
		at := Position{block.GetEpoch(), block.GetHeight()}
		l.blocks[toHash(entry.Block.Hash)] = stored{at, place{f, offset}, toHash(block.GetParent()), len(block.GetPayload())}
		f.top = max(f.top, at.Height)
		l.descend(at)
	case *simplexpb.Record_Finalization:
		statement := entry.Finalization.GetStatement()
		at := Position{statement.GetEpoch(), statement.GetHeight()}
		l.finals[at] = Final{toHash(statement.GetHash()), place{f, offset}}
		f.top = max(f.top, at.Height)
		l.descend(at)
	}
}

// descend passes finality from a position to its ancestors, until it meets one that has it, or a gap.
func (l *Log) descend(at Position) {
	final, found := l.finals[at]
	for found {
		block, held := l.blocks[final.Hash]
		if !held {
			l.gaps[at] = struct{}{}
			return
		}
		delete(l.gaps, at)
		at.Height--
		if _, known := l.finals[at]; known || block.parent == (Hash{}) || at.Height < l.floor {
			return
		}
		final = Final{Hash: block.parent}
		l.finals[at] = final
	}
}

func toHash(bytes []byte) (hash Hash) {
	copy(hash[:], bytes)
	return hash
}
