package crew

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// pass makes a block every 100 ms for a second, and returns the threads of the last.
func pass(c *Crew, now *time.Time, wallMs, ownMs, helpedMs int) int {
	for range 10 {
		*now = now.Add(100 * time.Millisecond)
		c.Begin(*now, false)
		c.helped[1].Duration += time.Duration(helpedMs) * time.Millisecond
		c.End(time.Duration(wallMs)*time.Millisecond, time.Duration(ownMs)*time.Millisecond)
	}
	return c.Threads()
}

func TestThreadsAreLentOnlyToABusyLedgerWithFreeCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	c, now := New(0), time.Unix(1, 0)
	require.Equal(t, 1, pass(c, &now, 40, 40, 0), "one thread keeps up")
	require.Equal(t, 1, pass(c, &now, 95, 60, 0), "it waits for a core")
	require.Equal(t, 8, pass(c, &now, 62, 60, 0), "it is busy")
	require.Equal(t, 8, pass(c, &now, 30, 25, 50), "the same work, spread")
	require.Equal(t, 1, pass(c, &now, 15, 12, 20), "the load has fallen")
	require.Equal(t, 8, pass(c, &now, 62, 60, 0))
	require.Equal(t, 1, pass(c, &now, 80, 25, 50), "the other threads wait for cores")
	require.Equal(t, 1, pass(c, &now, 62, 60, 0), "they rest")
	now = now.Add(rest)
	require.Equal(t, 8, pass(c, &now, 62, 60, 0))
}

func TestABlockThatIsExecutedAgainGetsOneThread(t *testing.T) {
	c, now := New(4), time.Unix(1, 0)
	require.Equal(t, 4, pass(c, &now, 1, 1, 0))
	require.Equal(t, time.Duration(9), c.End(9, 5))
	c.Begin(now, true)
	require.Equal(t, 1, c.Threads())
	require.Equal(t, time.Duration(5), c.End(9, 5))
}

func TestARushGetsAllCoresButOneAndGivesThemBack(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for cores, want := range map[int]int{1: 1, 2: 1, 8: 7} {
		runtime.GOMAXPROCS(cores)
		c := New(0)
		c.Rush(func() { require.Equal(t, want, c.Threads()) })
		require.Equal(t, 1, c.Threads())
	}
}
