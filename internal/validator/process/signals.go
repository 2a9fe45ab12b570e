package process

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// exitAfter is longer than a stopping validator waits for its disk.
const exitAfter = 15 * time.Second

// Outlast keeps the process running when its terminal or its log's reader goes, since a supervisor takes those signals for a
// clean stop. It also ends the process a while after the context has ended, unless released first, because a log that nobody
// reads blocks whoever writes to it.
func Outlast(ctx context.Context) (release func()) {
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
	released := make(chan struct{})
	context.AfterFunc(ctx, func() {
		select {
		case <-released:
		case <-time.After(exitAfter):
			os.Exit(1)
		}
	})
	return func() { close(released) }
}
