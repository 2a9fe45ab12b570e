//go:build unix

package client_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

// freezer stops a reader's process when that first uses a method, for longer than its patience. What the reader had asked is
// lost meanwhile, and so is what it asks for a time after it wakes.
type freezer struct {
	method string
	lull   time.Duration
	reader atomic.Pointer[os.Process]
	once   sync.Once
	wokeAt atomic.Pointer[time.Time]
}

func (f *freezer) lose(method string) error {
	if method != f.method {
		return nil
	}
	var err error
	askedAt := time.Now()
	f.once.Do(func() {
		for f.reader.Load() == nil {
			time.Sleep(time.Millisecond)
		}
		err = f.reader.Load().Signal(syscall.SIGSTOP)
		time.Sleep(client.DefaultPatience + time.Second)
		f.wokeAt.Store(new(time.Now()))
		err = errors.Join(err, f.reader.Load().Signal(syscall.SIGCONT))
	})
	if askedAt.Before(f.wokeAt.Load().Add(f.lull)) {
		return connect.NewError(connect.CodeUnavailable, errors.Join(errors.New("the request was lost"), err))
	}
	return nil
}

type freezing struct {
	wireconnect.ValidatorServiceHandler
	*freezer
}

func (f freezing) Session(ctx context.Context, stream *connect.BidiStream[wire.SubmitRequest, wire.Update]) error {
	if err := f.lose("Session"); err != nil {
		return err
	}
	return f.ValidatorServiceHandler.Session(ctx, stream)
}

func (f freezing) History(
	ctx context.Context, req *connect.Request[wire.HistoryRequest],
) (*connect.Response[wire.HistoryResponse], error) {
	if err := f.lose("History"); err != nil {
		return nil, err
	}
	return f.ValidatorServiceHandler.History(ctx, req)
}

func (f freezing) Locate(
	ctx context.Context, req *connect.Request[wire.LocateRequest],
) (*connect.Response[wire.LocateResponse], error) {
	if err := f.lose("Locate"); err != nil {
		return nil, err
	}
	return f.ValidatorServiceHandler.Locate(ctx, req)
}

// pruner has no headers left.
type pruner struct {
	wireconnect.ValidatorServiceHandler
}

func (pruner) Locate(context.Context, *connect.Request[wire.LocateRequest]) (*connect.Response[wire.LocateResponse], error) {
	return connect.NewResponse(&wire.LocateResponse{Oldest: 2}), nil
}

// frozenReaders each use the validators' method that is their name. They stand for a listing, events and a statement, which
// wait in those three ways.
var frozenReaders = map[string]func(context.Context, *client.Client) error{
	"Session": func(ctx context.Context, c *client.Client) error {
		return firstError(c.List(ctx, alice, client.Listing{Prefix: "cash/bank/"}))
	},
	"History": func(ctx context.Context, c *client.Client) error {
		return firstError(c.History(ctx, alice, "cash", client.Range{}))
	},
	"Locate": func(ctx context.Context, c *client.Client) error {
		_, _, err := c.Bookmark(ctx, alice, "cash", client.AfterHeight(1))
		return err
	},
}

func TestAReaderThatWasFrozenDoesNotBlameTheLedger(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const variable = "CALLTREE_TEST_FROZEN_READER"
	if method, genesis, isReader := strings.Cut(os.Getenv(variable), " "); isReader {
		c := client.New(client.Config{Trust: must(receipt.Load(genesis))})
		defer c.Close()
		if err := frozenReaders[method](t.Context(), c); err != nil {
			t.Fatal(err)
		}
		return
	}
	var readers sync.WaitGroup
	defer readers.Wait()
	for _, c := range []struct {
		method  string
		lull    time.Duration
		pruners int
	}{{"Session", time.Second, 0}, {"History", time.Second, 0}, {"Locate", time.Second, 0}, {"Locate", 0, seven.Seats - 1}} {
		method := c.method
		s, f, genesis := newScript(t), &freezer{method: method, lull: c.lull}, filepath.Join(t.TempDir(), "genesis.pb")
		must(s.client().Do(patient(t), pay("a", alice)))
		for _, d := range s.doors {
			d.become(freezing{d.server, f})
		}
		for _, d := range s.doors[:c.pruners] {
			d.become(pruner{d.server})
		}
		var printed bytes.Buffer
		reader := exec.CommandContext(patient(t), must(os.Executable()), "-test.run=^"+t.Name()+"$")
		reader.Env, reader.Stdout = append(os.Environ(), variable+"="+method+" "+genesis), &printed
		if err := errors.Join(os.WriteFile(genesis, s.genesis.Bytes, 0o600), reader.Start()); err != nil {
			t.Fatal(err)
		}
		f.reader.Store(reader.Process)
		readers.Go(func() {
			if err := reader.Wait(); err != nil || f.wokeAt.Load() == nil {
				t.Errorf("frozen in %s until %v: %v: %s", method, f.wokeAt.Load(), err, &printed)
			}
		})
	}
}
