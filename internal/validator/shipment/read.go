package shipment

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

// partsAhead is how many parts of a checkpoint are fetched while one is being loaded.
const partsAhead = 8

func manifestDigest(manifest []byte) identity.Digest {
	return identity.Hash("calltree/shipped checkpoint", manifest)
}

// IsLocked reports whether the key at hand opens none of the shelf's checkpoints, nor the end of its log or of its history.
func (s Shelf) IsLocked(ctx context.Context, listed *Contents) (bool, error) {
	var names []string
	for _, at := range slices.Backward(listed.Checkpoints) {
		names = append(names, at.name(manifestName))
	}
	if n := len(listed.Log); n > 0 {
		names = append(names, listed.Log[n-1].name(logDir))
	}
	if n := len(listed.History); n > 0 {
		names = append(names, listed.History[n-1].name(historyDir))
	}
	locked := false
	for _, name := range names {
		if _, err := s.get(ctx, name); errors.Is(err, storage.ErrKey) {
			locked = true
		} else if !errors.Is(err, fs.ErrNotExist) {
			return false, err
		}
	}
	return locked, nil
}

// Blocks returns those of one object of the log. Their certificates have not been checked.
func (s Shelf) Blocks(ctx context.Context, span Span) ([]*nodepb.CertifiedBlock, error) {
	encoded, err := s.getCompressed(ctx, span.name(logDir))
	if err != nil {
		return nil, err
	}
	var shipment nodepb.Shipment
	if proto.Unmarshal(encoded, &shipment) != nil || uint64(len(shipment.Blocks)) != span.End-span.First {
		return nil, s.damaged(span.name(logDir))
	}
	return shipment.Blocks, nil
}

// ListedBlocks is Blocks for a reader who has the shelf's label. Damage near the start of an encrypted object looks like another
// key, and only the label tells the two apart.
func (s Shelf) ListedBlocks(ctx context.Context, label Label, span Span) ([]*nodepb.CertifiedBlock, error) {
	blocks, err := s.Blocks(ctx, span)
	if errors.Is(err, storage.ErrKey) && s.hasKeyAt(label, span.last()) {
		err = s.damaged(span.name(logDir))
	}
	return blocks, err
}

// hasKeyAt reports whether a label says that what was shipped at some point is encrypted for the secret key at hand.
func (s Shelf) hasKeyAt(label Label, at Point) bool {
	return label.backup != 0 && label.backup == s.Storage.KeyID() && !s.Storage.WriteOnly() && at.Compare(label.since) > 0
}

// Segment returns a part of the history, as package archive wrote it. Nothing in it has been checked. If its shipper has replaced
// it since it was listed, the longer copy is returned.
func (s Shelf) Segment(ctx context.Context, span Span) ([]byte, error) {
	contents, absence := s.get(ctx, span.name(historyDir))
	if !errors.Is(absence, fs.ErrNotExist) {
		return contents, absence
	}
	objects, err := s.list(ctx, historyDir)
	for _, other := range slices.Backward(contentsOf(objects).History) {
		if other.Epoch == span.Epoch && other.First == span.First && other.End > span.End {
			return s.Segment(ctx, other)
		}
	}
	return nil, cmp.Or(err, absence)
}

var errForged = errors.New("its manifest is forged: the signature is wrong")

// Manifest returns that of a checkpoint, if it is signed by the key that it names. The caller judges that key.
func (s Shelf) Manifest(ctx context.Context, at Point) (*nodepb.ShippedCheckpoint, error) {
	encoded, err := s.getCompressed(ctx, at.name(manifestName))
	if err != nil {
		return nil, err
	}
	vouch, manifest := &nodepb.Vouch{}, &nodepb.ShippedCheckpoint{}
	if proto.Unmarshal(encoded, vouch) != nil || proto.Unmarshal(vouch.Manifest, manifest) != nil {
		return nil, s.damaged(at.name(manifestName))
	}
	signature := &wire.Signature{PublicKey: manifest.Shipper, Signature: vouch.Signature}
	if !(identity.Claim{Digest: manifestDigest(vouch.Manifest), Signature: signature}).Valid() {
		return nil, errForged
	}
	return manifest, nil
}

// Load fills an empty store with a checkpoint's keys, and returns the record to commit with them.
func (s Shelf) Load(
	ctx context.Context, at Point, manifest *nodepb.ShippedCheckpoint, into *store.Store,
) (record []byte, err error) {
	loader := into.Load()
	defer func() { err = errors.Join(err, loader.Flush()) }()
	number := uint32(0)
	fetch := func(ctx context.Context, n int) ([]byte, error) {
		part, err := s.getCompressed(ctx, at.name(n))
		if hash := sha256.Sum256(part); err == nil && !bytes.Equal(hash[:], manifest.Parts[n]) {
			err = fmt.Errorf("part %d is forged: it is not the one that was signed", n)
		}
		return part, err
	}
	for part, err := range Ahead(ctx, len(manifest.Parts), partsAhead, fetch) {
		if err == nil && number >= manifest.RecordParts {
			err = loader.AddRun(part)
		} else {
			record = append(record, part...)
		}
		if err != nil {
			return nil, err
		}
		number++
	}
	return record, nil
}
