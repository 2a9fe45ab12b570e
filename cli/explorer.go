package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/ops/explorer"
	"harbourline.example/calltree/internal/testing/devnet"
	"harbourline.example/calltree/wire"
)

func (app App) explorerCommand() *cobra.Command {
	var port uint16
	command := &cobra.Command{
		Use:   "explorer",
		Short: "Serve a page of the ledgers and your deals, on this machine",
		Long: `Serve a page of the ledgers, their links and your deals, on this machine, until Ctrl-C.

It asks under one member's key, and so shows only what that member may see. Its address holds a secret.`,
		Example: app.examples("explorer --as inst02", "explorer --profile production --port 7420"),
		Args:    cobra.NoArgs,
	}
	command.Flags().Uint16Var(&port, "port", 0, "the `port` on 127.0.0.1 (default any free one)")
	command.RunE = app.signerFlags(command, askerUsage).run(func(ctx context.Context, s *session, _ []string) error {
		viewer, err := s.asker()
		if err != nil {
			return err
		}
		server, err := explorer.Serve(port, explorer.Config{Client: s.Client, Viewer: viewer, Members: memberNames(s.network.Genesis)})
		if err != nil {
			return err
		}
		defer server.Close()
		fmt.Fprintf(s.out, "Explorer %s\nIt shows what %s may see. Ctrl-C stops it.\n", server.URL, viewer.Name)
		defer s.keepUp(ctx)()
		<-ctx.Done()
		return nil
	})
	return command
}

// exploreDevnet serves the explorer as a devnet's auditor, or else as its first member.
func exploreDevnet(ctx context.Context, network *devnet.Network, out io.Writer) (stop func(), err error) {
	members := network.Genesis.Members
	if len(members) == 0 {
		return func() {}, nil
	}
	viewer := members[max(0, slices.IndexFunc(members, (*wire.Member).GetAuditor))].Name
	trust, err := network.Trust()
	if err != nil {
		return nil, err
	}
	folder, err := config.OpenNetwork(network.Dir)
	if err != nil {
		return nil, err
	}
	c := client.New(client.Config{Trust: trust})
	server, err := explorer.Serve(0, explorer.Config{
		Client: c, Viewer: client.Signer{Name: viewer, Key: network.Keys[viewer]},
		Members: memberNames(network.Genesis), Severed: network.Severed,
	})
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(out, "Explorer %s\n", server.URL)
	stopKeepingUp := (&session{Client: c, network: folder, notes: io.Discard, remembered: handovers(trust)}).keepUp(ctx)
	return func() {
		stopKeepingUp()
		server.Close()
		c.Close()
	}, nil
}
