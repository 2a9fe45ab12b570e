package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// session is one command's dealings with a consortium. Its client connects only when it is used.
type session struct {
	*client.Client
	target  *target
	network *config.Network
	// seat, if it is set, is a devnet's validator in whose name questions are asked.
	seat *client.Signer
	// out takes the command's result, and notes whatever else it has to say.
	out, notes io.Writer
	// remarks go to notes before a proposal is shown, or else when the command ends.
	remarks remarks
	// remembered counts the handovers that the folder is known to have.
	remembered uint64
	// offersUnsaved is set once the user has been told that a cut could not be saved.
	offersUnsaved bool
	// recalled is the checkpoint and the later ledgers as recall last found them. Checking them again would be costly.
	recalled []byte
	// seen has the certificates that the folder is known to have.
	seen map[string]*wire.Certificate
}

// run makes the body of a command that needs a consortium.
func (t *target) run(body func(context.Context, *session, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, args []string) error {
		network, err := t.open()
		if err != nil {
			return err
		}
		trust, err := network.Trust()
		if err != nil {
			return err
		}
		seen := network.Seen()
		s := &session{
			Client: client.New(client.Config{Trust: trust, Seeds: t.allSeeds(), Observers: t.observersFor(args), Seen: seen}),
			seen:   seen,
			target: t, network: network, out: command.OutOrStdout(), notes: command.ErrOrStderr(), remembered: handovers(trust),
		}
		defer s.remarks.flush(s.notes)
		defer s.remember()
		defer s.Close()
		ctx := command.Context()
		if t.timeout > 0 || t.mayWait {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, orNever(t.timeout))
			defer cancel()
		}
		if err := s.checkObservers(ctx, t.observersFor(args)); err != nil {
			return err
		}
		return body(ctx, s, args)
	}
}

// waits lets the user choose how long a command waits for the network.
func (t *target) waits(command *cobra.Command) *target {
	t.mayWait = true
	command.Flags().DurationVar(&t.timeout, "timeout", 30*time.Second, "give up waiting after this long; 0 is never")
	return t
}

// orNever makes a timeout of zero a very long one. With no deadline at all, the client gives up on a question after ten seconds.
func orNever(timeout time.Duration) time.Duration {
	if timeout <= 0 {
		return 100 * 365 * 24 * time.Hour
	}
	return timeout
}

// handovers changes with every handover, and with a cut that takes the place of one.
func handovers(trust *receipt.Trust) (count uint64) {
	for _, ledger := range trust.Ledgers() {
		count += trust.Validators(ledger).Epoch + uint64(trust.LatestCut(ledger))<<32
	}
	return count
}

// remember saves the handovers that have been seen, if any are new, the cuts that have not been accepted, and each ledger's
// latest certificate.
func (s *session) remember() {
	latest := s.Seen()
	_ = s.network.RememberSeen(s.seen, latest) // A folder may be read-only on purpose, and nearly every command has one to save.
	s.seen = latest
	if err := s.network.RememberOffers(s.Trust()); err != nil && !s.offersUnsaved {
		s.offersUnsaved = true
		fmt.Fprintf(s.notes, "A ledger has had a cut, but that could not be noted in the network folder: %v\n", err)
	}
	seen := handovers(s.Trust())
	if seen == s.remembered {
		return
	}
	s.remembered = seen
	if err := s.network.Remember(s.Trust()); err != nil {
		fmt.Fprintf(s.notes, "Validators have been replaced, but the checkpoint could not be saved: %v\n", err)
	}
}

const (
	// rememberEvery is how often a command that runs for long saves the handovers that it has seen, and learns those that other
	// commands have saved.
	rememberEvery = 10 * time.Second
	// It also asks every ledger for its handovers this often, or one that it seldom uses could replace all the seats that it knows.
	refreshEvery = time.Minute
)

// keepUp follows every ledger's rotations in the background, until it is stopped.
func (s *session) keepUp(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var keeping sync.WaitGroup
	keeping.Go(func() {
		for ticks, refreshes := time.Tick(rememberEvery), time.Tick(refreshEvery); ; {
			select {
			case <-ticks:
				s.recall()
				s.remember()
			case <-refreshes:
				s.Refresh(ctx)
			case <-ctx.Done():
				return
			}
		}
	})
	return func() {
		cancel()
		keeping.Wait()
	}
}

// recall learns the ledgers and the handovers that other commands have saved since this one began.
func (s *session) recall() {
	// A folder need have neither.
	file, _ := os.ReadFile(filepath.Join(s.network.Dir, config.CheckpointFile))
	later, _ := os.ReadDir(filepath.Join(s.network.Dir, config.LedgersFolder))
	for _, entry := range later {
		if info, err := entry.Info(); err == nil {
			file = fmt.Appendln(file, info.Name(), info.Size())
		}
	}
	if bytes.Equal(file, s.recalled) {
		return
	}
	s.recalled = file
	if err := s.mergeFolder(); err != nil {
		fmt.Fprintf(s.notes, "The network folder has changed, but could not be followed: %v\n", err)
	}
}

func (s *session) mergeFolder() error {
	folder, err := config.OpenNetwork(s.network.Dir)
	if err != nil {
		return err
	}
	folder.Genesis = s.network.Genesis // The consortium stays the one that the command began with.
	saved, err := folder.Trust()
	if err != nil {
		return err
	}
	return s.Trust().Merge(saved)
}

// ledgerOf returns the ledger that a ledger's name, a method or a key begins with.
func (s *session) ledgerOf(name string) (string, error) {
	ledger, _, _ := strings.Cut(name, "/")
	if ledgers := s.Trust().Ledgers(); !slices.Contains(ledgers, ledger) {
		return "", usageError("there is no ledger %.80q; there are %s", ledger, abridge(ledgers))
	}
	return ledger, nil
}

// defaultSigner names who signs when --as is not given: the profile's member, or the folder's only one, or else nobody.
func (s *session) defaultSigner() string {
	for _, names := range [][]string{s.target.as, s.network.Signers(), s.network.AllSigners()} {
		if len(names) == 1 {
			return names[0]
		}
	}
	return ""
}

func (s *session) signerNames() []string {
	if len(s.target.as) == 0 {
		return []string{s.defaultSigner()}
	}
	return s.target.as
}

// signers returns the members that the user has named, or the default one.
func (s *session) signers() (signers []client.Signer, err error) {
	names := s.signerNames()
	if len(s.target.as) == 0 && names[0] == "" {
		return nil, usageError("say who signs with --as; the keys in %s are those of: %s",
			s.network.Dir, abridge(s.network.AllSigners()))
	}
	for _, name := range names {
		key, err := s.network.Key(name)
		if err != nil {
			return nil, err
		}
		signers = append(signers, client.Signer{Name: config.MemberOf(name), Key: key})
	}
	return signers, nil
}

// asker returns who signs a question: an operator, a member, or else an auditor whose key is in the folder.
func (s *session) asker() (client.Signer, error) {
	if s.seat != nil {
		return *s.seat, nil
	}
	if s.target.validator != "" {
		operator, _, err := s.target.operator()
		return operator, err
	}
	for _, member := range s.network.Genesis.Members {
		if len(s.target.as) == 0 && member.Auditor && slices.Contains(s.network.Signers(), member.Name) {
			s.target.as = []string{member.Name}
		}
	}
	return s.member()
}

// member returns the one member who acts.
func (s *session) member() (client.Signer, error) {
	signers, err := s.signers()
	if err != nil {
		return client.Signer{}, err
	}
	if len(signers) > 1 {
		return client.Signer{}, usageError("--as takes one member here")
	}
	return signers[0], nil
}

// askable returns the ledgers that the asker can ask about: a validator is known only to its own.
func (s *session) askable() ([]string, error) {
	if s.target.validator == "" {
		return s.Trust().Ledgers(), nil
	}
	_, ledger, err := s.target.operator()
	return []string{ledger}, err
}

func (t *target) operator() (operator client.Signer, ledger string, err error) {
	settings, err := t.app.loadSettings(t.validator)
	if err != nil {
		return operator, "", err
	}
	keys, err := settings.Keys()
	return client.Signer{Name: settings.Name, Key: keys.Node}, settings.Ledger, err
}

// standing returns a ledger's members and settings.
func (s *session) standing(ctx context.Context, ledger string) (standing, error) {
	now, err := s.outline(ctx, ledger)
	if err == nil && now.Withheld {
		return standing{}, watch.ErrWithheld(now.Inspection)
	}
	return now, err
}

// outline is standing for one who can do with what a closed ledger tells its members.
func (s *session) outline(ctx context.Context, ledger string) (standing, error) {
	_, err := s.ledgerOf(ledger)
	asker, askerErr := s.asker()
	if err := cmp.Or(err, askerErr); err != nil {
		return standing{}, err
	}
	s.RefreshLedgers(ctx, ledger)
	s.followOwnCut(ctx, ledger)
	if err := s.checkAccepted(ledger); err != nil {
		return standing{}, err
	}
	charter, err := watch.Charter(ctx, s.Client, asker, ledger)
	return standing{Inspection: charter, session: s, ctx: ctx}, err
}

// inspect finds an up-to-date validator of the ledger that a name begins with, and returns who asked it.
func (s *session) inspect(ctx context.Context, name string) (witness watch.Witness, asker client.Signer, err error) {
	return s.inspectBy(ctx, name, watch.Inspect)
}

// inspectBy is inspect with a way to choose the witness.
func (s *session) inspectBy(
	ctx context.Context, name string, choose func(context.Context, *client.Client, client.Signer, string) (watch.Witness, error),
) (witness watch.Witness, asker client.Signer, err error) {
	ledger, err := s.ledgerOf(name)
	if err != nil {
		return witness, asker, err
	}
	if asker, err = s.asker(); err != nil {
		return witness, asker, err
	}
	s.Refresh(ctx)
	s.followOwnCut(ctx, ledger)
	if err := s.checkAccepted(ledger); err != nil {
		return witness, asker, err
	}
	witness, err = choose(ctx, s.Client, asker, ledger)
	return witness, asker, err
}
