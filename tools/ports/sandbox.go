package main

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/testing/anvil"
	"harbourline.example/calltree/internal/testing/postgres"
	"harbourline.example/calltree/port/evm/chain"
)

func sandboxCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "sandbox SCRIPT",
		Short: "Run a script beside an empty database and a chain, with the variables that examples/ports/deal.sh describes",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			return inSandbox(command.Context(), args[0], os.Stdout)
		},
	}
}

func inSandbox(ctx context.Context, script string, out io.Writer, variables ...string) (err error) {
	server, err := postgres.New()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, server.Close()) }()
	node, err := anvil.New(anvil.Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, node.Close()) }()
	keys, err := os.MkdirTemp("", "keys")
	if err != nil {
		return err
	}
	defer os.RemoveAll(keys)
	token, err := issueToken(ctx, node, keys)
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, script)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.Env = append(os.Environ(), "DATABASE="+server.URL, "NODE="+node.URL, "TOKEN="+token.String(), "KEYS="+keys)
	command.Env, command.Stdout, command.Stderr = append(command.Env, variables...), out, out
	return command.Run()
}

func issueToken(ctx context.Context, node *anvil.Chain, keys string) (token chain.Address, err error) {
	var last *chain.Account
	for _, name := range []string{"bank", "bob", "alice"} {
		last, err = node.Account(ctx, name)
		if err := errors.Join(err, os.WriteFile(filepath.Join(keys, name+".key"), []byte(anvil.Key(name)), 0o600)); err != nil {
			return token, err
		}
	}
	token, err = last.Create(ctx, anvil.Coin)
	if err == nil {
		_, err = last.Do(ctx, anvil.Mint(token, last.Address(), 1000))
	}
	return token, err
}
