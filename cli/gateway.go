package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/ops/gateway"
)

const (
	gatewayAddress = "127.0.0.1:7411"
	// drainTime is how long a gateway that is stopped lets the requests that are under way finish.
	drainTime = 5 * time.Second
)

type gatewayFlags struct{ listen, tokenFile, certificate, key string }

func (app App) gatewayCommand() *cobra.Command {
	var g gatewayFlags
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Serve HTTP and JSON for one member, so that programs need no cryptography",
		Long: `Serve HTTP and JSON for one member, until Ctrl-C. It signs with that member's key, fails over and verifies.

Every request must show a token. There is one for each key in --as: the member's own can do all that the member can, and a
delegate's only what the ledgers let that delegate. /openapi.json describes the service.`,
		Example: app.examples("gateway --as inst02", "gateway --as inst02/payroll,inst02/reports",
			"gateway --profile production --listen :7411 --tls-cert gateway.crt --tls-key gateway.key"),
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&g.listen, "listen", gatewayAddress, "the `host:port` to serve; any but loopback needs TLS")
	flags.StringVar(&g.tokenFile, "token-file", "", "the token's `file`, made if it is missing (default members/NAME.token)")
	flags.StringVar(&g.certificate, "tls-cert", "", "a certificate `file` in PEM, to serve HTTPS")
	flags.StringVar(&g.key, "tls-key", "", "that certificate's key `file`")
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	target := app.signerFlags(command, "the `member` whose key it holds, or some of its delegates, or both")
	command.Flags().StringToStringVar(&target.observers, "observer", nil,
		"read a ledger's history and statements from an observer, given as `LEDGER=NAME`")
	command.RunE = target.run(g.serve)
	return command
}

func (g *gatewayFlags) serve(ctx context.Context, s *session, _ []string) error {
	signers, err := s.signers()
	if err != nil {
		return err
	}
	if slices.ContainsFunc(signers, func(signer client.Signer) bool { return signer.Name != signers[0].Name }) {
		return usageError("a gateway holds one member's key")
	}
	listener, scheme, err := g.open()
	if err != nil {
		return err
	}
	defer listener.Close()
	tokens, files, err := g.loadTokens(s, signers)
	if err != nil {
		return err
	}
	server := gateway.NewServer(gateway.Config{Client: s.Client, Tokens: tokens}, log.New(s.notes, "", log.LstdFlags))
	fmt.Fprintf(s.out, "Gateway %s://%s\nToken   %s\nIt signs as %s. Ctrl-C stops it.\n",
		scheme, listener.Addr(), strings.Join(files, "\nToken   "), strings.Join(s.signerNames(), ", "))
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	defer s.keepUp(ctx)()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
		draining, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTime)
		defer cancel()
		_ = server.Shutdown(draining) // What is cut off can be sent again.
		return server.Close()
	}
}

func (g *gatewayFlags) loadTokens(s *session, signers []client.Signer) (map[string]client.Signer, []string, error) {
	if g.tokenFile != "" && len(signers) > 1 {
		return nil, nil, usageError("--token-file is for one key; with several, each has its token beside it")
	}
	var files []string
	tokens := map[string]client.Signer{}
	for n, name := range s.signerNames() {
		file := cmp.Or(g.tokenFile, filepath.Join(s.network.Dir, config.MembersFolder, name+".token"))
		token, err := loadToken(file)
		if err != nil {
			return nil, nil, err
		}
		if _, taken := tokens[token]; taken {
			return nil, nil, usageError("%s has the same token as another key in --as", file)
		}
		tokens[token], files = signers[n], append(files, file)
	}
	return tokens, files, nil
}

func (g *gatewayFlags) open() (listener net.Listener, scheme string, err error) {
	address, err := net.ResolveTCPAddr("tcp", g.listen)
	switch {
	case err != nil:
		return nil, "", usageError("--listen: %w", err)
	case g.certificate == "" && !address.IP.IsLoopback():
		return nil, "", usageError("%.80q is not a loopback address, so the token needs TLS: give --tls-cert and --tls-key", g.listen)
	case g.certificate == "":
		listener, err = gateway.Listen(address.String())
		return listener, "http", err
	}
	certificate := &renewable{certificateFile: g.certificate, keyFile: g.key}
	if _, err := certificate.get(nil); err != nil {
		return nil, "", err
	}
	signal.Ignore(syscall.SIGHUP) // Tools that renew a certificate send it.
	if listener, err = gateway.Listen(address.String()); err != nil {
		return nil, "", err
	}
	return tls.NewListener(listener, &tls.Config{GetCertificate: certificate.get}), "https", nil
}

var tokenPattern = regexp.MustCompile(`^[!-~]{16,}$`)

// loadToken makes a token the first time, so that programs keep working when the gateway restarts.
func loadToken(path string) (string, error) {
	_, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		if target, err := os.Readlink(path); err == nil {
			return "", fmt.Errorf("%s is a link to %s, which leads to no file; put the token there, or delete the link", path, target)
		}
		if err := makeToken(path); err != nil {
			return "", fmt.Errorf("%w; name another file with --token-file", err)
		}
	}
	if err := identity.CheckPrivate(path); err != nil {
		return "", err
	}
	text, err := config.ReadText(path)
	token := strings.TrimSpace(string(text))
	if err == nil && !tokenPattern.MatchString(token) {
		err = fmt.Errorf("%s must hold one token of at least 16 ASCII characters; delete it to have one made", path)
	}
	return token, err
}

// makeToken gives the file its name only once it is whole, so that gateways which start together all read the first one's.
func makeToken(path string) error {
	whole := path + "." + rand.Text()
	if err := durable.WriteNew(whole, []byte(rand.Text()+"\n"), 0o600); err != nil {
		return err
	}
	err := os.Link(whole, path)
	if errors.Is(err, fs.ErrExist) {
		err = nil
	}
	return errors.Join(err, os.Remove(whole), durable.SyncDir(filepath.Dir(path)))
}
