// Package process suits the Go runtime and the system's scheduler to a validator, whether it has a machine to itself or
// shares two cores with six others. Whatever GOGC or GOMEMLIMIT says is left as it is.
package process

import (
	"context"
	"log/slog"
)

// Tune changes settings of the whole process, and keeps them up to date until the context ends. It returns the limit on
// the process's memory, or zero.
func Tune(ctx context.Context, log *slog.Logger) (memoryBytes int64) {
	if err := suitSystem(); err != nil {
		log.Warn("cannot suit the process to this system", "error", err)
	}
	paceCollector(ctx)
	return memoryLimit()
}
