package shipment

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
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
	// partsPerRest is as for snapshots: on a crowded machine the shipper rests between parts.
	partsPerRest = 4
)

// shipTheRest ships the history that is missing, and a checkpoint if one is due.
func (s *Shipper) shipTheRest(ctx context.Context) error {
	label := s.label()
	if label.shelf == 0 || !s.own.Load() || !s.Entitled() {
		return nil
	}
	if err := s.listHistory(ctx, label); err != nil {
		return err
	}
	s.renewHistory(ctx, label)
	defer s.tidyIfDue(ctx)
	if !s.checkpointIsDue() {
		return s.shipHistory(ctx, label, label.checkpoint.Height)
	}
	return s.shipCheckpoint(ctx, label)
}

func (s *Shipper) checkpointIsDue() bool {
	enough := max(leastLogBytes, int64(s.Store.DiskBytes())/2)
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.contents
	return c != nil && (!s.brokenAt.IsZero() || s.logged >= enough) &&
		s.saved.Compare(later(c.checkpoint(), c.Label.since)) > 0 && followed(c.Log, s.saved).Compare(s.sent) >= 0
}

func (s *Shipper) shipCheckpoint(ctx context.Context, label Label) error {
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
	if err := s.shipTip(ctx, at, manifest.Certificate); err != nil {
		return err
	}
	if err := s.shipHistory(ctx, label, at.Height); err != nil {
		return err
	}
	if err = s.shipParts(ctx, at, manifest, record, state); err == nil {
		err = s.shipManifest(ctx, at, manifest)
	}
	if err := cmp.Or(err, s.surveyAttempt(ctx)); err != nil {
		return err
	}
	bytes, err := s.storedBytes(at, len(manifest.Parts)+1)
	if err == nil {
		err = s.relabel(ctx, label, func(l *Label) { l.checkpoint, l.checkpointBytes = at, bytes })
	}
	if err != nil {
		return err
	}
	s.Log.Info("shipped a checkpoint", "height", at.Height, "parts", len(manifest.Parts))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.logged -= logged
	if s.contents != nil {
		s.reach = s.contents.reach()
	}
	s.judge()
	return nil
}

// surveyAttempt follows each attempt at a checkpoint, so that the parts of one that has failed are deleted. Storage that is full
// may only be so because of them.
func (s *Shipper) surveyAttempt(ctx context.Context) error {
	err := s.survey(ctx)
	if err != nil { // A survey from the middle of the attempt would have a whole checkpoint deleted as an unfinished one.
		s.mu.Lock()
		defer s.mu.Unlock()
		s.tidied = s.contents
	}
	return err
}

// storedBytes returns the size of a new checkpoint in the last survey, if that has all its objects. It notes whether the one
// before is worth keeping.
func (s *Shipper) storedBytes(at Point, objects int) (uint64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.contents
	if c == nil || len(c.parts[at]) != objects {
		return 0, fmt.Errorf("%s does not list the checkpoint of block %d as it was written", s.Shelf.Storage, at.Height)
	}
	if c.checkpoint().Height == 0 && c.Label.checkpoint != at {
		s.spoilt = c.Label.checkpoint
	}
	return totalBytes(c.parts[at]), nil
}

func (s *Shipper) shipParts(
	ctx context.Context, at Point, manifest *nodepb.ShippedCheckpoint, record []byte, state *store.Snapshot,
) error {
	ship := func(part []byte) error {
		name, hash := at.name(len(manifest.Parts)), sha256.Sum256(part)
		manifest.Parts = append(manifest.Parts, hash[:])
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
	return s.Shelf.putCompressed(ctx, at.name(manifestName), vouch)
}
