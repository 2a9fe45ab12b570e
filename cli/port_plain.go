package cli

import (
	"bytes"
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/postgres"
	"harbourline.example/calltree/port/web"
	"harbourline.example/calltree/wire"
)

type postgresSystem struct{}

func postgresFlags(*cobra.Command) outsideSystem { return postgresSystem{} }

func (postgresSystem) open(_ context.Context, _ *session, at portAt, _ []byte) (connector.Outside, error) {
	return postgres.Open(at.address)
}

func (postgresSystem) deploy(ctx context.Context, s *session, at portAt) (*wire.Port, error) {
	db, err := postgres.Open(at.address)
	if err != nil {
		return nil, err
	}
	defer db.Close()
	place, err := db.Deploy(ctx, s.Trust().Consortium(), at.String())
	return &wire.Port{Place: place}, err
}

type httpSystem struct{ tokenFile string }

func httpFlags(command *cobra.Command) outsideSystem {
	h := new(httpSystem)
	command.Flags().StringVar(&h.tokenFile, "token-file", "", "with --http, a `file` with the bearer's token for the service")
	return h
}

func (h *httpSystem) open(_ context.Context, _ *session, at portAt, _ []byte) (connector.Outside, error) {
	if h.tokenFile == "" {
		return web.Open(at.address, "")
	}
	if _, err := os.Stat(h.tokenFile); err != nil { // Or one would be made, which the service does not know.
		return nil, err
	}
	token, err := loadToken(h.tokenFile)
	if err != nil {
		return nil, err
	}
	return web.Open(at.address, token)
}

func (h *httpSystem) deploy(ctx context.Context, s *session, at portAt) (*wire.Port, error) {
	service, err := h.open(ctx, s, at, nil)
	if err != nil {
		return nil, err
	}
	defer closeOutside(service)
	place := web.PlaceFor(s.Trust().Consortium(), at.String())
	found, err := service.Place(ctx)
	if err == nil && !bytes.Equal(found, place) {
		err = fmt.Errorf(`it says "%x"`, found)
	}
	if err != nil {
		fmt.Fprintf(s.notes, "The service gets no orders until it answers GET place with {\"place\": \"%x\"}. Now, %v.\n", place, err)
	}
	return &wire.Port{Place: place}, nil
}
