package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/wire"
)

// outsideKind is one kind of system that a port can stand for.
type outsideKind struct {
	// flag takes the system's address.
	flag, usage string
	// flags adds the kind's other flags to a command.
	flags func(*cobra.Command) outsideSystem
}

// plainKinds take orders with no certificate, so they can be checked with no ledger.
var plainKinds = []outsideKind{
	{"postgres", "a PostgreSQL database's `address`", postgresFlags},
	{"http", "the `URL` beneath which a service takes orders", httpFlags},
}

var outsideKinds = append([]outsideKind{chainKind}, plainKinds...)

// outsideSystem is a kind of system, with the values of its flags.
type outsideSystem interface {
	// deploy makes the system ready, and returns what governance must be told about it.
	deploy(ctx context.Context, s *session, at portAt) (*wire.Port, error)
	// open is given the place for which governance has opened the port. If the result has a method Close(), that is called.
	open(ctx context.Context, s *session, at portAt, place []byte) (connector.Outside, error)
}

// portAt is a port, and the address of its outside system. That may hold a secret, and must not be shown.
type portAt struct{ ledger, name, address string }

func (at portAt) String() string { return at.ledger + "/" + at.name }

const addressHelp = `

Give an address that holds a secret as env:NAME or file:PATH, so that it stays off the command line.`

func (app App) portCommand() *cobra.Command {
	return group("port", "Connect a database, a chain or a service to a port",
		app.portDeployCommand(), app.portRunCommand(), app.portAuditCommand(), app.portCheckCommand(),
		app.portLinkCommand(), app.portChangeCommand())
}

// outsideChoice is the flags by which a command is told of its outside system.
type outsideChoice struct {
	command *cobra.Command
	systems map[string]outsideSystem
}

func outsideFlags(command *cobra.Command, kinds []outsideKind) outsideChoice {
	choice := outsideChoice{command, map[string]outsideSystem{}}
	var names []string
	for _, kind := range kinds {
		command.Flags().String(kind.flag, "", kind.usage)
		choice.systems[kind.flag], names = kind.flags(command), append(names, kind.flag)
	}
	command.MarkFlagsOneRequired(names...)
	command.MarkFlagsMutuallyExclusive(names...)
	command.Long += addressHelp
	return choice
}

func (c outsideChoice) chosen() (system outsideSystem, address string, err error) {
	for name, candidate := range c.systems {
		if flag := c.command.Flag(name); flag.Changed {
			system = candidate
			address, err = readAddress(name, flag.Value.String())
		}
	}
	return system, address, err
}

var passwordInAddress = regexp.MustCompile(`(?i)://[^/]*:[^/]*@|password\s*=`)

func readAddress(flag, given string) (string, error) {
	address := given
	switch source, name, _ := strings.Cut(given, ":"); source {
	case "env":
		address = os.Getenv(name)
	case "file":
		text, err := config.ReadText(name)
		if err != nil {
			return "", err
		}
		address = string(text)
	default:
		if passwordInAddress.MatchString(given) {
			return "", usageError("--%s has a password, which others on this machine can see: give env:NAME or file:PATH instead", flag)
		}
	}
	if strings.TrimSpace(address) == "" {
		return "", usageError("--%s %.80q gives no address", flag, given)
	}
	return strings.TrimSpace(address), nil
}

// find reads a port's name, and the flags.
func (c outsideChoice) find(s *session, port string) (system outsideSystem, at portAt, err error) {
	at.ledger, at.name, _ = strings.Cut(port, "/")
	if at.name == "" || strings.ContainsAny(at.name, "/.") {
		return nil, at, usageError("%.80q is not a port's name, such as cash/core", port)
	}
	if _, err := s.ledgerOf(port); err != nil {
		return nil, at, err
	}
	system, at.address, err = c.chosen()
	return system, at, err
}

// witness opens the outside system of a port that governance has opened.
func (c outsideChoice) witness(ctx context.Context, s *session, port string, signer client.Signer) (connector.Witness, error) {
	w := connector.Witness{Ledger: s.Client, Signer: signer, Port: port, Log: slog.New(slog.NewTextHandler(s.notes, nil))}
	system, at, err := c.find(s, port)
	if err != nil {
		return w, err
	}
	status, err := w.Status(ctx)
	if err != nil {
		return w, err
	}
	w.Outside, err = system.open(ctx, s, at, status.Port.Place)
	return w, err
}

func closeOutside(outside connector.Outside) {
	if closer, ok := outside.(interface{ Close() }); ok {
		closer.Close()
	}
}

func (app App) portDeployCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "deploy LEDGER/PORT",
		Short: "Make an outside system ready for a port",
		Long:  "Make an outside system ready for a port, and print its place, for which governance then opens the port.",
		Example: app.examples(
			"port deploy cash/core --postgres postgres://calltree@db.bank.example/core",
			"port deploy cash/core --http https://core.bank.example/port --token-file core.token"),
		Args: cobra.ExactArgs(1),
	}
	choice, target := outsideFlags(command, outsideKinds), app.targetFlags(command)
	command.RunE = target.run(func(ctx context.Context, s *session, args []string) error {
		system, at, err := choice.find(s, args[0])
		if err != nil {
			return err
		}
		deployed, err := system.deploy(ctx, s, at)
		if err != nil {
			return err
		}
		settings := ""
		if deployed.ChecksCertificates {
			settings += " --checks-certificates"
		}
		if deployed.PatienceMs > 0 {
			settings += fmt.Sprint(" --patience ", time.Duration(deployed.PatienceMs)*time.Millisecond)
		}
		fmt.Fprintf(s.out, "%x\n", deployed.Place)
		fmt.Fprintf(s.notes, "That is its place. Next: %s propose port %s %s --place %x%s --witnesses MEMBERS --out port.proposal\n",
			app.Name, at.ledger, at.name, deployed.Place, settings)
		return nil
	})
	return command
}

func (app App) portRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run LEDGER/PORT",
		Short: "Carry a port's orders to its outside system, and report the answers, as one of its witnesses",
		Long: `Carry a port's orders to its outside system, and report the answers, as one of its witnesses, until Ctrl-C.

It keeps nothing, so it may be killed at any moment, and two copies may run side by side. It waits for a ledger or an outside
system that is down. Every few seconds it compares their books, and has the port stopped while those differ.`,
		Example: app.examples("port run cash/core --postgres env:CORE_DATABASE --as inst01"),
		Args:    cobra.ExactArgs(1),
	}
	choice, target := outsideFlags(command, outsideKinds), app.signerFlags(command, "the `member` who is the witness")
	target.mayWait = true
	command.RunE = target.run(func(ctx context.Context, s *session, args []string) error {
		member, err := s.member()
		if err != nil {
			return err
		}
		defer s.keepUp(ctx)()
		witness, err := choice.witness(ctx, s, args[0], member)
		for said := ""; awaited(err) != ""; witness, err = choice.witness(ctx, s, args[0], member) {
			if what := awaited(err); what != said {
				said = what
				fmt.Fprintf(s.notes, "Waiting until %s: %v\n", what, err)
			}
			select {
			case <-time.After(time.Second):
			case <-ctx.Done():
				return nil
			}
		}
		if err != nil {
			return err
		}
		defer closeOutside(witness.Outside)
		fmt.Fprintf(s.out, "%s is a witness of %s. Ctrl-C stops it.\n", witness.Signer.Name, witness.Port)
		return witness.Run(ctx)
	})
	return command
}

// awaited says what a connector waits for after a failure to start. It is empty if waiting would not help.
func awaited(err error) string {
	if failure, ok := errors.AsType[*client.Error](err); ok && failure.Code == client.CodeUnacceptedCut {
		return "the cut has been accepted"
	}
	if errors.Is(err, connector.ErrUnreachable) {
		return "the outside system is up"
	}
	return ""
}
