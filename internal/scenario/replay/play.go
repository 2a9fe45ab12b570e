package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/metrics"
	"runtime/pprof"
	"slices"
	"syscall"
	"time"

	"github.com/golang/snappy"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/process"
	"harbourline.example/calltree/internal/validator/store"
)

// player takes one ledger's recorded blocks through a validator's stages.
type player struct {
	name, profile string
	threads       int
	out           io.Writer

	config ledger.Config
	state  *store.Store
	past   *archive.Archive
	// How long the executing goroutine has spent on running blocks, capturing checkpoints and waiting for the disk.
	running, capturing, waiting time.Duration
	longestCapture              time.Duration
	tried, accepted             int
}

func (p *player) play(dir string) (err error) {
	var whole summary
	encoded, err := os.ReadFile(filepath.Join(dir, summaryFile))
	if err != nil {
		return err
	}
	blocks, err := mapFile(filepath.Join(dir, p.name+blocksSuffix))
	if err := errors.Join(err, json.Unmarshal(encoded, &whole)); err != nil {
		return err
	}
	scratch, err := os.MkdirTemp(dir, "run")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch), syscall.Munmap(blocks)) }()
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	process.Tune(ctx, slog.Default())
	if err := p.open(whole.Settings, filepath.Join(dir, p.name+stateSuffix), scratch); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.state.Close(), p.past.Close()) }()
	if p.profile != "" {
		file, err := os.Create(p.profile)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}

	before := measure()
	last, wall, err := p.execute(blocks)
	if err != nil {
		return err
	}
	after, deals := measure(), float64(whole.Deals)
	each := func(d time.Duration) float64 { return d.Seconds() * 1e6 / deals }
	fmt.Fprintf(p.out, "%s on %d threads, us a deal: wall %.2f run %.2f capture %.2f disk %.2f cpu %.2f; ",
		p.name, p.threads, each(wall), each(p.running), each(p.capturing), each(p.waiting), each(after.cpu-before.cpu))
	fmt.Fprintf(p.out, "trials %.2f accepted %.2f; ", float64(p.tried)/deals, float64(p.accepted)/deals)
	fmt.Fprintf(p.out, "allocated %.0f B in %.1f; longest capture %d ms; digest %.4x\n", float64(after.bytes-before.bytes)/deals,
		float64(after.objects-before.objects)/deals, p.longestCapture.Milliseconds(), last.Header.StateDigest)
	if recorded := whole.Digests[p.name]; !bytes.Equal(last.Header.StateDigest, recorded) {
		return fmt.Errorf("the recording ended with the digest %.4x", recorded)
	}
	return nil
}

// mapFile keeps the recording out of the heap, whose size sets the collector's pace.
func mapFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	return syscall.Mmap(int(file.Fd()), 0, int(size), syscall.PROT_READ, syscall.MAP_SHARED)
}

func (p *player) open(s settings, firstState, scratch string) error {
	config, err := s.consortium(workload.Genesis{Accounts: 1})
	if err != nil {
		return err
	}
	ledgers, err := testbed.New(config)
	stateDir, archiveDir := filepath.Join(scratch, "state"), filepath.Join(scratch, "archive")
	if err := errors.Join(err, os.CopyFS(stateDir, os.DirFS(firstState)), os.Mkdir(archiveDir, 0o755)); err != nil {
		return err
	}
	p.state, err = openState(stateDir)
	if err != nil {
		return err
	}
	p.config = ledgers[slices.IndexFunc(ledgers, func(l *testbed.Ledger) bool { return l.Name == p.name })].Config
	p.config.Store = p.state
	p.lendThreads()
	p.past, err = archive.Open(archiveDir, 0, 0)
	return err
}

// blocksAhead is how many blocks are decoded before their turn.
const blocksAhead = 3

// execute returns the last block's result, and how long it took to archive that.
func (p *player) execute(blocks []byte) (last *ledger.Result, wall time.Duration, err error) {
	l, err := ledger.New(p.config)
	if err != nil {
		return nil, 0, err
	}
	var decoding []chan *ledger.Block
	sealer, archiver, writer := newStage("seal", 1), newStage("archive", 3), newStage("checkpoint", 1)
	began := time.Now()
	for err == nil && len(blocks)+len(decoding) > 0 {
		for len(decoding) <= blocksAhead && len(blocks) > 0 {
			packed := blocks[sizeBytes:][:binary.BigEndian.Uint32(blocks)]
			blocks, decoding = blocks[sizeBytes+len(packed):], append(decoding, p.decode(packed))
		}
		block := <-decoding[0]
		decoding = decoding[1:]
		p.running += timed("execute", func() { last, err = l.Run(block) })
		if err != nil {
			break
		}
		result := last
		p.count(result)
		sealer.jobs <- func() error {
			result.Seal()
			certificate := testbed.Certify(result.View.Validators, testbed.Quorum, result.HeaderBytes)
			archiver.jobs <- func() error { return p.past.AppendExecuted(result, certificate) }
			return nil
		}
		if result.Checkpoint {
			var frozen *store.Frozen
			var saved []byte
			took := timed("capture", func() { frozen, saved = p.state.Freeze(), l.Save() })
			p.capturing, p.longestCapture = p.capturing+took, max(p.longestCapture, took)
			p.waiting += timed("wait", func() { writer.jobs <- func() error { return p.state.Commit(frozen, saved) } })
		}
	}
	err = errors.Join(err, sealer.finish(), archiver.finish())
	wall = time.Since(began)
	for _, ahead := range decoding {
		<-ahead
	}
	return last, wall, errors.Join(err, writer.finish())
}

func (p *player) decode(packed []byte) chan *ledger.Block {
	done := make(chan *ledger.Block, 1)
	go timed("decode", func() {
		payload, _ := snappy.Decode(nil, packed) // The last digest shows any damage.
		done <- ledger.Decode(testbed.Consortium, p.name, payload, p.config.Verifier)
	})
	return done
}

// timed also names a stage's work in the profile.
func timed(stage string, work func()) time.Duration {
	began := time.Now()
	pprof.Do(context.Background(), pprof.Labels("stage", stage), func(context.Context) { work() })
	return time.Since(began)
}

// stage runs jobs in order, beside the executor.
type stage struct {
	jobs chan func() error
	done chan error
}

func newStage(name string, depth int) stage {
	s := stage{make(chan func() error, depth), make(chan error)}
	go timed(name, func() {
		var err error
		for job := range s.jobs {
			err = errors.Join(err, job())
		}
		s.done <- err
	})
	return s
}

func (s stage) finish() error {
	close(s.jobs)
	return <-s.done
}

// usage is what the process has used so far.
type usage struct {
	cpu            time.Duration
	bytes, objects uint64
}

func measure() usage {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // It fails only on a bad argument.
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/allocs:objects"}}
	metrics.Read(samples)
	return usage{time.Duration(used.Utime.Nano() + used.Stime.Nano()), samples[0].Value.Uint64(), samples[1].Value.Uint64()}
}
