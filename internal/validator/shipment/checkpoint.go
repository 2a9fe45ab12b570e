package shipment

import (
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/store"
)

const (
	partBytes = 4 << 20
	// A new checkpoint is due when the log since the last weighs half as much as the state, and at least leastLogBytes. That bounds
	// both the replay of a recovery and the share of checkpoints in what is shipped.
	leastLogBytes = 64 << 20
	// keptCheckpoints leaves one to fall back on, with its log, if the newest is damaged.
	keptCheckpoints = 2
	// partsPerRest is as for snapshots: on a crowded machine the shipper rests between parts.
	partsPerRest = 4
)

// shipTheRest ships the history that is missing, and a checkpoint if one is due.
func (s *Shipper) shipTheRest(ctx context.Context) error {
	if !s.isListed() || !s.Entitled() {
		return nil
	}
	if !s.checkpointIsDue() {
		return s.shipHistory(ctx, 0)
	}
	// Storage that is full may only be so because of the last attempt.
	if err := s.thin(ctx); err != nil {
		return err
	}
	if err := s.shipCheckpoint(ctx); err != nil {
		return err
	}
	return s.thin(ctx)
}

func (s *Shipper) isListed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.contents != nil
}

func (s *Shipper) checkpointIsDue() bool {
	enough := max(leastLogBytes, int64(s.Store.DiskBytes())/2)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.saved.Compare(s.newest()) > 0 && s.leadsOn(s.saved) && (!s.brokenAt.IsZero() || s.logged >= enough)
}

func (s *Shipper) shipCheckpoint(ctx context.Context) error {
	state := s.Store.Snapshot()
	defer state.Close()
	record, err := state.Record()
	var saved nodepb.Checkpoint
	if err = errors.Join(err, proto.Unmarshal(record, &saved)); err != nil {
		return err
	}
	manifest := &nodepb.ShippedCheckpoint{Handovers: s.Handovers()}
	epochs := EpochsOf(manifest.Handovers)
	at := Point{epochs.At(saved.Height + 1), saved.Height}
	manifest.Handovers = manifest.Handovers[:at.Epoch]
	if manifest.Shipper, err = identity.PublicKey(s.Key); err != nil {
		return err
	}
	// A validator that began from a snapshot may have yet to copy this certificate. It has that of its next checkpoint.
	_ = s.Archive.Read(at.Height, func(block *nodepb.Archived) bool { manifest.Certificate = block.Certificate; return false })
	if manifest.Certificate == nil {
		return nil
	}
	s.mu.Lock()
	logged := s.logged
	s.mu.Unlock()
	if err := s.shipHistory(ctx, at.Height); err != nil {
		return err
	}
	if err := s.shipParts(ctx, at, manifest, record, state); err != nil {
		return err
	}
	if err := s.shipManifest(ctx, at, manifest); err != nil {
		return err
	}
	s.Log.Info("shipped a checkpoint", "height", at.Height, "parts", len(manifest.Parts))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.contents.Checkpoints, s.logged = append(s.contents.Checkpoints, at), s.logged-logged
	s.judge()
	return nil
}

func (s *Shipper) shipParts(
	ctx context.Context, at Point, manifest *nodepb.ShippedCheckpoint, record []byte, state *store.Snapshot,
) error {
	ship := func(part []byte) error {
		name, hash := at.name(len(manifest.Parts)), sha256.Sum256(part)
		manifest.Parts, s.contents.parts[at] = append(manifest.Parts, hash[:]), append(s.contents.parts[at], name)
		time.Sleep(s.Crowding() / partsPerRest)
		return s.Shelf.putCompressed(ctx, name, part)
	}
	for part := range slices.Chunk(record, partBytes) {
		if err := ship(part); err != nil {
			return err
		}
		manifest.RecordParts++
	}
	for after, run := []byte(nil), []byte(nil); ; {
		var err error
		run, after, err = state.ReadRun(after, run, partBytes)
		if err != nil || len(run) == 0 {
			return err
		}
		if err := ship(run); err != nil {
			return err
		}
	}
}

func (s *Shipper) shipManifest(ctx context.Context, at Point, manifest *nodepb.ShippedCheckpoint) error {
	encoded, err := proto.Marshal(manifest)
	if err != nil {
		return err
	}
	signature, err := identity.Sign(s.Key, manifestDigest(encoded))
	if err != nil {
		return err
	}
	vouch, err := proto.Marshal(&nodepb.Vouch{Manifest: encoded, Signature: signature.GetSignature()})
	if err != nil {
		return err
	}
	s.contents.parts[at] = slices.Insert(s.contents.parts[at], 0, at.name(manifestName))
	return s.Shelf.putCompressed(ctx, at.name(manifestName), vouch)
}

// thin deletes the older checkpoints with their logs, and the parts of any that were never finished. History stays.
func (s *Shipper) thin(ctx context.Context) error {
	s.mu.Lock()
	c := s.contents
	c.Checkpoints = c.Checkpoints[max(len(c.Checkpoints)-keptCheckpoints, 0):]
	kept, log := slices.Clone(c.Checkpoints), slices.Clone(c.Log)
	s.mu.Unlock()
	if err := s.dropPartsExcept(ctx, kept); err != nil || len(kept) < keptCheckpoints {
		return err
	}
	isSpent := func(span Span) bool { return Point{span.Epoch, span.End - 1}.Compare(kept[0]) <= 0 }
	for _, span := range log {
		if !isSpent(span) {
			continue
		}
		if err := s.Shelf.remove(ctx, span.name(logDir)); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	c.Log = slices.DeleteFunc(c.Log, isSpent)
	return nil
}

func (s *Shipper) dropPartsExcept(ctx context.Context, kept []Point) error {
	for _, at := range slices.Collect(maps.Keys(s.contents.parts)) {
		if slices.Contains(kept, at) {
			continue
		}
		for _, name := range s.contents.parts[at] {
			if err := s.Shelf.remove(ctx, name); err != nil {
				return err
			}
		}
		delete(s.contents.parts, at)
	}
	return nil
}
