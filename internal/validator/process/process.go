// Package process suits the Go runtime and the system's scheduler to a validator, whether it has a machine to itself or
// shares two cores with six others. Whatever GOGC or GOMEMLIMIT says is left as it is.
package process

import (
	"context"
	"log/slog"
)

// Tune changes settings of the whole process, and keeps them up to date until the context ends.
func Tune(ctx context.Context, log *slog.Logger) {
	if err := suitSystem(); err != nil {
		log.Warn("cannot suit the process to this system", "error", err)
	}
	paceCollector(ctx)
}
