package cli

import (
	"context"
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/service"
	"harbourline.example/calltree/internal/validator/admin"
)

// daemon is what the commands that run until they are stopped have in common. Its fields are set when the command begins.
type daemon struct {
	*service.Service
	log *slog.Logger
	// json is set if all that the command says is a line of that log.
	json bool
}

// loggedError is one that the command has already shown.
type loggedError struct{ error }

func (e loggedError) Unwrap() error { return e.error }

// wrap adds the flags to a command that has its body. The service is ready while the needed activities work.
func (d *daemon) wrap(command *cobra.Command, name string, needs ...string) {
	listen := command.Flags().String("admin-listen", "", "the private `host:port` for probes and metrics (default none)")
	command.Flags().BoolVar(&d.json, "log-json", false, "say everything as JSON lines on standard error")
	body := command.RunE
	run := func(command *cobra.Command, args []string) error {
		d.Service = service.New(command.Context(), name, needs...)
		if *listen == "" {
			return body(command, args)
		}
		// The probes are still answered while the service drains.
		serving, stop := context.WithCancel(context.WithoutCancel(command.Context()))
		defer stop()
		listener, err := new(net.ListenConfig).Listen(serving, "tcp", *listen)
		if err != nil {
			return usageError("--admin-listen: %w", err)
		}
		fmt.Fprintf(command.ErrOrStderr(), "Probes and metrics are at http://%s\n", listener.Addr())
		go func() {
			if err := admin.Serve(serving, listener, d.Handler()); err != nil {
				d.log.Error("probes and metrics are no longer served", "cause", err)
			}
		}()
		return body(command, args)
	}
	command.RunE = func(command *cobra.Command, args []string) error {
		if !d.json {
			d.log = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			return run(command, args)
		}
		d.log = slog.New(slog.NewJSONHandler(command.ErrOrStderr(), nil)).With("service", name)
		lines := slog.NewLogLogger(d.log.Handler(), slog.LevelInfo).Writer()
		command.SetOut(lines)
		command.SetErr(lines)
		if err := run(command, args); err != nil {
			d.log.Error("it cannot go on", "cause", err)
			return loggedError{err}
		}
		return nil
	}
}
