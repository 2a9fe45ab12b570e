// Package recovery rebuilds a ledger from whatever is left of it: shipped backups, and the folders of validators and observers.
//
// It begins from a checkpoint, and executes blocks from any source for as long as one has the next. Each block must give the
// header that was certified, by a set to which the handovers lead from the genesis. History is checked against its certificates
// in the same way. No certificate covers a whole state, so the sources' checkpoints are checked against each other (states.go).
//
// Nothing here writes to a source, or says whether the ledger went on beyond them.
package recovery

import (
	"context"
	"iter"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/shipment"
	"harbourline.example/calltree/wire"
)

// Source is one thing that is left of a ledger.
type Source struct {
	// Name says where it is.
	Name string
	// Owner is the name of the validator or observer whose it is said to be, if it says.
	Owner string
	// Claimed is the last block that it seems to have, before anything has been checked.
	Claimed uint64
	// Shown is how far it goes by what has been read of it, whatever the names of its objects say.
	Shown shipment.Point
	// Latest is its last certificate.
	Latest *wire.Certificate
	// Handovers are those that a shipped backup shows, unchecked.
	Handovers []*wire.Certificate
	// Locked says that it is a shipped backup which the key at hand does not open.
	Locked bool

	// storage and historyFrom are those of a shipped backup. The second is zero if its shelf does not say.
	storage     string
	historyFrom uint64
	// ownKey is set for the folder of a validator that is being recovered.
	ownKey []byte
	// signer is the node key that has signed it, if it is a file.
	signer []byte
	// at is the place of its checkpoint. That of a shipped backup is known once it has been opened.
	at place
	// log is the folder of its engine's log, if it has one.
	log         string
	checkpoints []checkpoint
	history     []segment
	// floors are those of its owner's archive.
	floors archive.Floors
	// certificates are those that it has apart from its blocks and its history.
	certificates []*wire.Certificate
	// blocks yields those that follow a height in a set's epoch, as far as it has them without a gap. A block's certificate may be
	// nil. It may stop at the end of the epoch.
	blocks func(ctx context.Context, after uint64, set voters) iter.Seq2[*nodepb.CertifiedBlock, error]
	// anticipated follow those that blocks gave, up to the last that its validator signed before it was final.
	anticipated []order.Block
	// notarized is what its log proved when blocks last read it.
	notarized order.Notarized
	// reach is where its blocks seem to end.
	reach shipment.Point
}

type checkpoint struct {
	shipment.Point
	source *Source
	// load fills an empty folder with the store.
	load func(ctx context.Context, dir string) (vouched, error)
}

// vouched is what a checkpoint's source says of it.
type vouched struct {
	// signer is nil for a folder, which the operator has chosen to trust.
	signer      []byte
	certificate *wire.Certificate
}

type segment struct {
	shipment.Span
	source *Source
	read   func(context.Context) ([]byte, error)
	// ownPath is set if it is in the folder of a validator that is being recovered.
	ownPath string
	// unreadable is set if it is in a folder, and has not even its first block.
	unreadable bool
}

// Fault is something wrong with a source.
type Fault struct {
	Source string
	Err    error
	// Costly says that no other source makes up for it.
	Costly bool
	// needed is how far the others must reach in order to do so.
	needed shipment.Point
	// isMoot says that the source only differs from another in blocks that a cut has given up on both.
	isMoot bool
}
