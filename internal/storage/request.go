package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"time"
)

// A request has no deadline, since a link may be slow and a list long. It is given up when it has made no progress for a while.
// A read is then tried again, so that no reader has to tell a passing failure from a lasting one. A write is not, since writers
// try again by themselves, and should hear of trouble soon.

// ErrUnreachable means that a request has failed, which says nothing about what the storage holds.
var ErrUnreachable = errors.New("the storage cannot be used")

var errStalled = errors.New("the request has stalled")

// patience says how long storage is waited for.
type patience struct {
	// silence is how long a read may make no progress. A write has twice that, since its last bytes wait in buffers.
	silence time.Duration
	// firstPause follows a read that has failed. It doubles with each try.
	firstPause time.Duration
}

var usualPatience = patience{silence: 30 * time.Second, firstPause: 250 * time.Millisecond}

const (
	// A read is given up after readTries, whose pauses take 16 s, or after readStalls.
	readTries, readStalls = 7, 2
	// witnesses is how often another object must arrive, with a failure after each, before an object is called rotten.
	witnesses = 3
	// A disk that has spoilt one object has often spoilt many. For rotLasts after that, a like failure gets all its tries rotHaste
	// times as fast, since nothing is mended until each has been told from an outage.
	rotLasts, rotHaste = time.Minute, 16
)

// passingError is a failure of a place that may be over in a moment.
type passingError struct {
	error
	// mayBeRot says that this is also how the place refuses an object that has failed the place's own check.
	mayBeRot bool
}

func (e passingError) Unwrap() error { return e.error }

func mayBeRot(err error) bool {
	passing, _ := errors.AsType[passingError](err)
	return passing.mayBeRot
}

type progressKey struct{}

// watched makes a request, whose context ends if nothing tells it of progress for some time.
func watched(ctx context.Context, silence time.Duration, request func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(silence, func() { cancel(passingError{error: fmt.Errorf("%w for %v", errStalled, silence)}) })
	defer timer.Stop()
	if err := request(context.WithValue(ctx, progressKey{}, func() { timer.Reset(silence) })); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

func noteProgress(ctx context.Context) {
	if note, ok := ctx.Value(progressKey{}).(func()); ok && ctx.Err() == nil {
		note()
	}
}

// progressing takes each byte that is read for progress of a request.
type progressing struct {
	io.ReadCloser
	ctx context.Context
}

func (p progressing) Read(into []byte) (int, error) {
	n, err := p.ReadCloser.Read(into[:min(len(into), 32<<10)])
	if n > 0 {
		noteProgress(p.ctx)
	}
	return n, err
}

// persist makes a request that changes nothing, and repeats it while its failure may pass.
func (s *Storage) persist(ctx context.Context, request func(context.Context) error) error {
	for tries, stalls, pause := 1, 0, s.firstPause; ; tries, pause = tries+1, 2*pause {
		err := watched(ctx, s.silence, request)
		if errors.Is(err, errStalled) {
			stalls++
		}
		if _, mayPass := errors.AsType[passingError](err); !mayPass || tries == readTries || stalls == readStalls {
			return err
		}
		wait := pause
		if mayBeRot(err) && time.Since(time.Unix(0, s.rottenAt.Load())) < rotLasts {
			wait /= rotHaste
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// read returns the first bytes of an object as they are stored.
//
// A disk or a server with checksums does not hand out a rotten object. It fails the read, as it would in an outage. So an object
// counts as damaged if it fails in the very same way each time, while others arrive in between.
func (s *Storage) read(ctx context.Context, name string, most int64) (stored []byte, err error) {
	failures := map[string]bool{}
	get := func(ctx context.Context) (err error) {
		if stored, err = s.place.get(ctx, name, most); err != nil {
			failures[fmt.Sprint(len(stored), mayBeRot(err))] = true
		}
		return err
	}
	isAlike := func() bool { return mayBeRot(err) && len(failures) == 1 }
	if err = s.persist(ctx, get); !isAlike() {
		return stored, err
	}
	others := s.largestBeside(ctx, name, int64(len(stored)))
	arrives := func(other Object) bool {
		return watched(ctx, s.silence, func(ctx context.Context) error {
			_, err := s.place.get(ctx, other.Name, most)
			return err
		}) == nil
	}
	for range witnesses {
		if !slices.ContainsFunc(others, arrives) {
			return nil, err
		}
		if err = watched(ctx, s.silence, get); !isAlike() {
			return stored, err
		}
	}
	s.rottenAt.Store(time.Now().UnixNano())
	return nil, fmt.Errorf("%w: the storage gives other objects, and never this one: %w", ErrDamaged, err)
}

// largestBeside returns a few of the objects that are nearest to one. A link that breaks long downloads lets small ones through.
// The very largest may have rotted together, so it adds the last few that are half as large, and longer than what has arrived.
func (s *Storage) largestBeside(ctx context.Context, name string, arrived int64) (others []Object) {
	for dir := name; dir != "." && len(others) < witnesses; {
		dir = path.Dir(dir)
		listed, err := s.List(ctx, dir)
		if err != nil {
			break
		}
		others = slices.DeleteFunc(listed, func(other Object) bool { return other.Name == name })
	}
	largest := slices.SortedFunc(slices.Values(others), func(a, b Object) int { return cmp.Compare(b.Bytes, a.Bytes) })
	largest = largest[:min(len(largest), witnesses)]
	others = slices.DeleteFunc(others, func(other Object) bool {
		return other.Bytes <= max(arrived, largest[0].Bytes/2) || slices.Contains(largest, other)
	})
	return append(largest, others[max(len(others)-witnesses, 0):]...)
}
