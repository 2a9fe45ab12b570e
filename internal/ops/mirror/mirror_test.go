//go:build outside

package mirror

import (
	"context"
	"fmt"
	"iter"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/testing/postgres"
)

// idle is a ledger that makes an empty block whenever it is told to.
type idle chan struct{}

func (i idle) Changes(
	ctx context.Context, _ client.Signer, _ string, span client.ChangeRange,
) iter.Seq2[*client.ChangedBlock, error] {
	return func(yield func(*client.ChangedBlock, error) bool) {
		for height := span.From.Height + 1; ; height++ {
			at := client.Moment{Height: height, Time: time.Unix(1e9, 0), Cursor: client.Cursor{Height: height}}
			if !yield(&client.ChangedBlock{At: at, CaughtUp: true}, nil) {
				return
			}
			select {
			case <-i:
			case <-ctx.Done():
				return
			}
		}
	}
}

func (idle) List(context.Context, client.Signer, client.Listing) iter.Seq2[*client.Page, error] {
	return func(func(*client.Page, error) bool) {}
}

func (idle) Delegates(context.Context, client.Signer, string) ([]client.Delegate, error) {
	return nil, nil
}

func TestOutsideAMirrorOutlastsSilentServers(t *testing.T) {
	t.Parallel()
	mute, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer mute.Close()
	address, silence := postgres.Relay(t, postgres.For(t).URL)
	connection, err := pgx.ParseConfig(strings.Replace(address, "@", "@"+mute.Addr().String()+",", 1))
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	ledger, upToDate := make(idle, 1), 0
	var notes []string
	err = Run(ctx, Config{
		Source: ledger, Member: client.Signer{Name: "alice", Key: identity.GenerateKey()},
		Ledgers:  func() []string { return []string{"cash"} },
		Postgres: connection, Schema: "calltree",
		Note: func(format string, args ...any) {
			notes = append(notes, fmt.Sprintf(format, args...))
			if !strings.Contains(format, "up to date") {
				return
			}
			upToDate++
			if upToDate == 2 {
				cancel()
			}
			silence()
			ledger <- struct{}{}
		},
	})
	if upToDate != 2 || !strings.Contains(strings.Join(notes, " "), "Trying again: "+errSilent.Error()) {
		t.Errorf("the mirror has said %q, and ended with %v", notes, err)
	}
}
