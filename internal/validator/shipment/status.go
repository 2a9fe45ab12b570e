package shipment

import (
	"cmp"
	"errors"
	"fmt"
	"time"
)

const (
	// lateAfter is how far behind the backup may be, or how long anything else may be wrong, before that is reported.
	lateAfter = 10 * time.Second
	// silentAfter is how long a shipper may get no block. An idle ledger makes some too, so the ledger has then stopped, or has gone
	// on without this validator.
	silentAfter = time.Minute
)

// trouble is what a task last failed with, and since when it has been failing.
type trouble struct {
	err   error
	since time.Time
}

func (t trouble) lasted() time.Duration {
	if t.err == nil {
		return 0
	}
	return time.Since(t.since)
}

// note reports whether the trouble has just begun.
func (s *Shipper) note(t *trouble, err error) (isNew bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	isNew = t.err == nil && err != nil
	if isNew {
		t.since = time.Now()
	}
	t.err = err
	return isNew
}

// judge finds whether the backup is whole. The caller holds the lock.
func (s *Shipper) judge() {
	if s.contents != nil && s.contents.Label.backup != s.Shelf.Storage.KeyID() {
		s.reach = Point{}
	}
	if s.reach.Height > 0 && s.reach.Epoch >= s.saved.Epoch && s.reach.Compare(s.sent) >= 0 {
		s.brokenAt, s.wholeTo = time.Time{}, s.reach.Height
		return
	}
	s.wholeTo = min(s.wholeTo, s.reach.Height)
	if s.brokenAt.IsZero() {
		s.brokenAt = time.Now()
	}
}

func (s *Shipper) isWhole() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.brokenAt.IsZero()
}

// Status is how a backup stands.
type Status struct {
	// Height is the last block that it can bring back, and Behind is for how long it has lacked another.
	Height uint64
	Behind time.Duration
	// Warning is empty while all is well. Anyone may read it, so it does not say where the storage is.
	Warning string
	// Exposure is a grave warning of package reason, or empty.
	Exposure string
}

// Status does not wait for storage.
func (s *Shipper) Status() Status {
	entitled := s.Entitled()
	s.mu.Lock()
	defer s.mu.Unlock()
	late, silent := s.queue.waited(), time.Since(s.queue.last().at)
	if !s.brokenAt.IsZero() && entitled {
		late = max(late, time.Since(s.brokenAt))
	}
	if silent < silentAfter || s.wholeTo == 0 {
		silent = 0
	}
	return Status{
		Height: s.wholeTo, Behind: max(late, silent, s.holed.lasted()), Warning: s.warning(late, silent),
		Exposure: cmp.Or(s.keyUnread, s.exposed.warning),
	}
}

// refusalIn returns the reason for which a shipper leaves its shelf alone, if an error has one.
func refusalIn(err error) error {
	for _, refusal := range []error{errUnmounted, errLocked, errRival, errOtherHistory, errDoubt} {
		if errors.Is(err, refusal) {
			return refusal
		}
	}
	return nil
}

func (s *Shipper) warning(late, silent time.Duration) string {
	for _, failed := range s.failures {
		if refusal := refusalIn(failed.err); errors.Is(refusal, errDoubt) {
			return "its backup fails: its folder in storage has been replaced. Restart it, and it begins a new one beside that"
		} else if errors.Is(refusal, errRival) && s.unread.err != nil { // It may not be a rival's, and should be read first.
			return s.unread.err.Error()
		} else if refusal != nil {
			return fmt.Sprintf("its backup fails: %v", refusal)
		}
		switch {
		case errors.Is(failed.err, errLaterEpoch) && failed.lasted() > lateAfter/2:
			return fmt.Sprintf("its backup waits: %v", errLaterEpoch)
		case failed.lasted() > lateAfter/2:
			return fmt.Sprintf("its backup fails, and ends at block %d: its log says why", s.wholeTo)
		}
	}
	switch {
	case s.unread.err != nil:
		return s.unread.err.Error()
	case s.unproven.lasted() > lateAfter:
		return s.unproven.err.Error()
	case late > lateAfter:
		return fmt.Sprintf("its backup is %v behind, at block %d: its storage is slow, or is being sent a large checkpoint",
			late.Round(time.Second), s.wholeTo)
	case silent > 0:
		return fmt.Sprintf("its backup ends at block %d, since it has had no block for %v", s.wholeTo, silent.Round(time.Second))
	case s.holed.lasted() > lateAfter:
		return s.holed.err.Error()
	case s.unrenewed.lasted() > lateAfter:
		return s.unrenewed.err.Error()
	case s.untidy.lasted() > lateAfter:
		return "it cannot delete what its backup no longer needs, so that grows, and keeps what it had under any earlier key: " +
			"its log says why"
	}
	return ""
}
