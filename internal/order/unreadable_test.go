package order

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestUnreadableMessagesAreLoggedWithoutAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lines strings.Builder
		var unreadable Unreadable
		for range 150 {
			unreadable.Note(slog.New(slog.NewTextHandler(&lines, nil)), NodeKey{0xab}, errors.New("garbled"))
			time.Sleep(100 * time.Millisecond)
		}
		if got := lines.String(); strings.Count(got, "node_key=ab00") != 2 || !strings.Contains(got, "dropped_so_far=101") {
			t.Errorf("it logged %q", got)
		}
	})
}
