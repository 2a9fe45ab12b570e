package validator_test

import (
	"fmt"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator"
)

// leader waits until all the seats follow one.
func (c *cluster) leader() (leader *seated) {
	c.t.Helper()
	c.until("all follow one leader", func() bool {
		seat := c.seats[0].health().Leader
		for _, v := range c.seats {
			if health := v.health(); !health.Ready || health.Leader != seat {
				return false
			}
		}
		leader = c.seats[seat]
		return true
	})
	return leader
}

func TestAnOrderToStepDownLastsThroughARestart(t *testing.T) {
	t.Parallel()
	for _, kind := range []struct {
		engine string
		format uint32
	}{{"simplex", limits.Format}, {"simplex", 6}, {"comet", limits.Format}} {
		t.Run(fmt.Sprint(kind.engine, kind.format), func(t *testing.T) {
			t.Parallel()
			c := newClusterIn(t, kind.engine, kind.format)
			c.start(c.seats...)
			c.add(0)
			old := c.leader()
			done, err := validator.StepDown(c.ctx, old.Dir, time.Hour)
			c.must(err)
			if done.Leader == old.Name || done.Leader == "" {
				t.Fatalf("the answer is %+v", done)
			}
			c.add(0)
			c.stop(old)
			_, err = validator.StepDown(c.ctx, old.Dir, 0)
			if err == nil || !strings.Contains(err.Error(), "no validator runs") {
				t.Fatal("a stopped validator answered", err)
			}
			c.start(old)
			if c.leader() == old || old.health().AsideSeconds < 3000 {
				t.Fatalf("after a restart it says %+v", old.health())
			}
			_, err = validator.StepDown(c.ctx, old.Dir, 0)
			c.must(err)
			if old.health().AsideSeconds != 0 {
				t.Fatal("the order has not ended")
			}
		})
	}
}

func TestALeaderThatIsStoppedHandsOverFirst(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	c.start(c.seats...)
	c.add(0)
	c.ready(c.seats...)
	_, err := validator.StepDown(c.ctx, c.seats[0].Dir, time.Hour) // It would otherwise be given the lead back at any moment.
	c.must(err)
	// A seat is willing to lead once it has voted for a second.
	c.add(0)
	votingMs := c.seats[0].health().TimeMs
	c.until("all are willing", func() bool {
		c.add(0)
		return c.seats[0].health().TimeMs > votingMs+2000
	})
	old, watcher := c.leader(), c.seats[0]
	seat := old.health().Seat
	c.stop(old)
	c.until("another leads", func() bool { return watcher.health().Leader != seat })
	if cause := watcher.health().LeaderCause; cause != "last_stepped_down" {
		t.Fatal("the cause is", cause)
	}
	c.add(0)
}

func TestAnOrderToAPausedValidatorEndsAndSaysWhy(t *testing.T) {
	t.Parallel()
	paused, dir := httptest.NewUnstartedServer(nil), t.TempDir()
	defer paused.Close()
	if err := os.WriteFile(dir+"/backup-door", []byte(paused.Listener.Addr().String()+" secret"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := validator.StepDown(t.Context(), dir, time.Hour); err == nil || !strings.Contains(err.Error(), "may be paused") {
		t.Errorf("it ended with %v", err)
	}
}
