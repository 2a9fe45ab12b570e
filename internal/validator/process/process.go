// Package process suits the Go runtime and the system's scheduler to a validator, whether it has a machine to itself or
// shares two cores with six others. Whatever GOGC or GOMEMLIMIT says is left as it is.
package process

import (
	"context"
	"log/slog"
	"runtime"
)

// profiledBytes is how much is allocated for each sample of the heap's profile. Go's own rate, eight times as high, took
// 0.6% of a validator's CPU time.
const profiledBytes = 4 << 20

// Tune changes settings of the whole process, and keeps them up to date until the context ends. It returns the limit on
// the process's memory, or zero.
func Tune(ctx context.Context, log *slog.Logger) (memoryBytes int64) {
	if err := suitSystem(); err != nil {
		log.Warn("cannot suit the process to this system", "error", err)
	}
	paceCollector(ctx)
	runtime.MemProfileRate = profiledBytes
	return memoryLimit()
}
