package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/wire"
)

func (app App) acceptCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "accept LEDGER|FILE... (--outcomes FILE... | --none)",
		Short: "Follow a ledger that has been recovered by a cut",
		Long: `Follow a ledger that has been recovered by a cut, and save that in the network folder. Until then, nothing that uses the
folder deals with that ledger.

Name the ledger to fetch the cut from its validators. Give the file that its operators signed if they are down, or all new.
A majority of the old validators must have signed it. The other ledgers are asked too, and the cut is refused if one of them
has accepted a rival.

The cut may have lost rejections and withdrawals, and such a call would run if it were signed again. So give --outcomes with all
that this folder's members have kept: receipts, the output of batch, and whatever a command or the gateway has returned as JSON.
The folder then signs no id that they show as rejected or withdrawn. Give --none only if there was no such call. To add files
later, accept the cut again.`,
		Example: app.examples(
			"accept cash --outcomes outcomes/*.csv receipts.jsonl", "accept cash.cut fx.cut --none --validator /srv/calltree/title"),
		Args: cobra.MinimumNArgs(1),
	}
	var outcomes []string
	command.Flags().StringArrayVar(&outcomes, "outcomes", nil, "the `files` of outcomes and receipts that members have kept")
	none := command.Flags().Bool("none", false, "no call of this folder's members has been rejected or withdrawn on the ledger")
	command.RunE = app.operatorFlags(command).waits(command).run(func(ctx context.Context, s *session, args []string) error {
		if *none == (len(outcomes) > 0) {
			return usageError("a cut may have lost rejections, and those calls would run if they were signed again: give either " +
				"--outcomes with the files of outcomes and receipts that you have kept, or --none if no call was rejected or withdrawn")
		}
		var files []*wire.Succession
		trial := s.Trust().Clone()
		for _, arg := range args {
			if _, err := cut.Read(arg); !*none && errors.Is(err, cut.ErrNotACut) && s.Trust().Validators(arg) == nil {
				outcomes = append(outcomes, arg) // --outcomes has been given several files.
				continue
			}
			file, err := s.findCut(ctx, arg)
			if err != nil {
				return err
			}
			if err := trial.Accept(file); err != nil {
				return fmt.Errorf("%s: %w", arg, err)
			}
			files = append(files, file)
		}
		if len(files) == 0 {
			return usageError("%s: %w; the ledgers are %s", args[0], cut.ErrNotACut, abridge(s.Trust().Ledgers()))
		}
		rejected, err := readRejections(outcomes)
		if err != nil {
			return usageError("%w\nNothing has been accepted", err)
		}
		// The peers may have been cut at the same time, so they are asked as if every cut had been accepted.
		asking := *s
		asking.Client = client.New(client.Config{Trust: trial})
		defer asking.Close()
		peers := charters{}
		asking.askCharters(ctx, peers, trial.Ledgers(), true)
		var report bytes.Buffer
		for _, file := range files {
			text, err := s.judgeCut(file, peers)
			if err != nil {
				return err
			}
			report.WriteString(text)
		}
		for _, file := range files {
			ledger := cut.Of(file).Ledger
			barred := rejected.rootedOn(ledger)
			if err := s.Trust().Accept(file, barred...); err != nil {
				return err
			}
			if !*none {
				fmt.Fprintf(&report, "Rejected ids in your files, which this folder signs no more on %s: %d.\n", ledger, len(barred))
			}
		}
		if err := s.network.Remember(s.Trust()); err != nil {
			return err
		}
		_, err = report.WriteTo(s.out)
		return err
	})
	return command
}

// checkAccepted is for commands that only watch validators, which the client would not stop.
func (s *session) checkAccepted(ledger string) error {
	if unaccepted := s.Trust().Unaccepted(ledger); unaccepted != nil {
		return &client.Error{Kind: client.ErrRefused, Code: client.CodeUnacceptedCut, Ledger: ledger, Reason: unaccepted.Error()}
	}
	return nil
}

// findCut takes the name of a ledger, or else of a file.
func (s *session) findCut(ctx context.Context, name string) (*wire.Succession, error) {
	if s.Trust().Validators(name) == nil {
		file, err := cut.Read(name)
		if err != nil {
			return nil, usageError("%w; the ledgers are %s", err, abridge(s.Trust().Ledgers()))
		}
		return file, nil
	}
	s.RefreshLedgers(ctx, name)
	if unaccepted := s.Trust().Unaccepted(name); unaccepted != nil {
		return unaccepted.File, nil
	}
	if file := s.acceptedCut(name); file != nil {
		return file, nil
	}
	const why = "none of its validators has shown a cut; if it has had one, name the file that its operators signed"
	return nil, &client.Error{Kind: client.ErrRefused, Code: contract.Unavailable, Ledger: name, Reason: why}
}

// acceptedCut returns the file of a ledger's latest accepted cut, or nil.
func (s *session) acceptedCut(ledger string) *wire.Succession {
	file, _ := cut.Latest(s.Trust().Handovers(ledger))
	return file
}

var errRivalCut = errors.New("nothing has been accepted")

// judgeCut refuses a well signed cut that another ledger has ruled out, and otherwise returns what to tell the member.
func (s *session) judgeCut(file *wire.Succession, peers charters) (string, error) {
	header, encoded := cut.Of(file), cut.Certificate(file).Header
	digest := certify.CutDigest(encoded)
	var agreed, waiting []string
	for _, name := range slices.Sorted(maps.Keys(peers)) {
		switch peer, _ := (standing{Inspection: peers[name]}).peer(header.Ledger); {
		case peer == nil:
		case peer.Cuts < header.Cut.Number:
			waiting = append(waiting, name)
		case bytes.Equal(peer.Cut, digest[:]):
			agreed = append(agreed, name)
		case peer.Cuts == header.Cut.Number:
			return "", fmt.Errorf("%s has accepted cut %.8x of %s, a rival of cut %s, so %w",
				name, peer.Cut, header.Ledger, cut.Name(encoded), errRivalCut)
		case s.Trust().LatestCut(header.Ledger) < peer.Cuts:
			fmt.Fprintf(s.notes, "%s has accepted a later cut of %s, so accept that one too.\n", name, header.Ledger)
		}
	}
	unasked := slices.DeleteFunc(s.Trust().Ledgers(), func(name string) bool { return name == header.Ledger || peers[name] != nil })
	lines := []string{cut.Summary(encoded, header)}
	for _, some := range []struct {
		format string
		names  []string
	}{
		{"It has been accepted by %s.", agreed},
		{"The ledger stays closed until it has been accepted by %s.", waiting},
		{"No answer came from %s, so compare the cut's name with what the operators have announced.", unasked},
	} {
		if len(some.names) > 0 {
			lines = append(lines, fmt.Sprintf(some.format, strings.Join(some.names, ", ")))
		}
	}
	if s.Trust().LatestCut(header.Ledger) >= header.Cut.Number {
		return strings.Join(append(lines, "This folder had accepted it already, or a later one.\n"), "\n"), nil
	}
	lines = append(lines, "This folder now follows it. Any delegates that you have there are suspended: see `delegate list`.",
		"Its timers are held. Repeat any call that removed one before its operators release them: see `timers`.")
	if since, lost := lossSince(file, s.Trust().Handovers(header.Ledger)); lost {
		lines = append(lines, fmt.Sprintf(`What you did on %s since %s may have been undone:
  - Repeat any change of key. Prepare and sign again, under the same id, any draft that is still wanted.
  - Once it is open, run `+"`health`"+`. If that names a period whose deals may be split without having been named, its calls
    are too_old. Look for each on the other ledgers, and NEVER SEND ONE AGAIN that you find there.
  - A REJECTION or a withdrawal may have been undone too. This folder signs no such id that --outcomes has shown it. Accept the
    cut with the same files in every other folder that has your keys.
  - Then run each batch again under its name. Lines that still stand are not paid twice.
  - Run `+"`verify`"+` on the receipts that you saved. It names those from beyond the cut.
  - Look in `+"`events`"+` for deals that are SPLIT, which other ledgers have kept.`, header.Ledger, timestamp(since)))
		if before := cut.Of(&wire.Succession{Handovers: file.Handovers[:len(file.Handovers)-1]}); before.GetCut().GetWhole() {
			lines = append(lines, fmt.Sprintf("If the ledger never opened after the cut before this one, that holds since %s.",
				timestamp(min(since, before.TimeMs))))
		}
	} else {
		lines = append(lines, "Its signers are too few to prove that it has every block, so run `verify` on your latest receipts.")
	}
	return strings.Join(lines, "\n") + "\n", nil
}

// lossSince returns the earliest time from which blocks may be lost to one who has followed some handovers, and now follows a
// file. If that leaves out a cut which was followed, even its whole cuts have lost what came after the rival.
func lossSince(file *wire.Succession, followed []*wire.Certificate) (ms int64, lost bool) {
	rivals := cutsOnlyIn(followed, file.Handovers)
	for _, header := range append(cutsOnlyIn(file.Handovers, followed), rivals...) {
		if (len(rivals) > 0 || !header.Cut.Whole) && (!lost || header.TimeMs < ms) {
			ms, lost = header.TimeMs, true
		}
	}
	return ms, lost
}

func cutsOnlyIn(handovers, others []*wire.Certificate) (cuts []*wire.Header) {
	for n, handover := range handovers {
		header := cut.Of(&wire.Succession{Handovers: handovers[:n+1]})
		same := func(other *wire.Certificate) bool { return bytes.Equal(other.Header, handover.Header) }
		if header != nil && !slices.ContainsFunc(others, same) {
			cuts = append(cuts, header)
		}
	}
	return cuts
}
