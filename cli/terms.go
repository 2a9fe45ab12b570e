package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/view"
)

const termsHelp = `With a deal's terms, it also checks that the file proves that very call: its id, method,
arguments and signers. Give the prepared call with --draft, or else METHOD, ARGS, --id and --signers as they were given
to 'call'. The exit code is then 0 only for a commit, 3 for a rejection, 4 for a refusal, and 1 if no receipt is of
that call, or it is a dry run.`

// deal is the terms against which receipts are checked, if any are.
type deal struct {
	file, id string
	signers  []string
	draft    *client.Draft
	// proved is the most final outcome of the deal so far, and mismatch is why the nearest other outcome is not one.
	proved   *client.Outcome
	mismatch error
}

func dealFlags(command *cobra.Command) *deal {
	d, flags := new(deal), command.Flags()
	flags.StringVar(&d.file, "draft", "", "the `file` of the prepared call that the receipts must prove")
	flags.StringVar(&d.id, "id", "", "the id of the call that the receipts must prove")
	flags.StringSliceVar(&d.signers, "signers", nil, "the `members` who signed that call, the submitter first")
	command.MarkFlagsRequiredTogether("id", "signers")
	command.MarkFlagsMutuallyExclusive("draft", "id")
	return d
}

// read takes the terms from the draft, or from the flags and METHOD [ARGS].
func (d *deal) read(command *cobra.Command, c *client.Client, args []string) (err error) {
	s := &session{Client: c}
	switch named := command.Flags().Changed("id"); {
	case named != (len(args) > 0) || named && d.id == "":
		return usageError("give METHOD, --id and --signers together")
	case command.Flags().Changed("draft"):
		d.draft, err = load(s, d.file, client.ParseDraft)
	case named:
		call := client.Call{ID: d.id, Expires: time.Now().Add(client.DraftLifetime)}
		for _, name := range d.signers {
			call.Signers = append(call.Signers, client.Signer{Name: name})
		}
		if call.Method, call.Args, err = s.readCall(args, command.InOrStdin()); err == nil {
			d.draft, err = client.Prepare(c.Trust().Consortium(), call)
		}
	}
	return err
}

func (d *deal) consider(entry view.Entry) {
	if d.draft == nil || entry.Call == nil {
		return
	}
	outcome := entry.Call.Certified
	switch err := d.draft.Match(outcome); {
	case err == nil && (d.proved == nil || d.proved.Err() != nil && !errors.Is(d.proved.Err(), client.ErrRejected)):
		d.proved = outcome
	case err != nil && (d.mismatch == nil || outcome.Id == d.draft.Call().Id):
		d.mismatch = err
	}
}

// mayConcern reports whether an entry may be of the deal, or there are no terms. Another call's split is no verdict on the deal,
// and an id names one call only for one submitter on one root.
func (d *deal) mayConcern(entry view.Entry) bool {
	if d.draft == nil {
		return true
	}
	call := d.draft.Call()
	root, _, _ := strings.Cut(call.Method, "/")
	// A brief outcome does not say whose it is.
	submitted := func(signers []string) bool { return len(signers) == 0 || signers[0] == call.Signers[0] }
	switch {
	case entry.Call == nil:
		return entry.Event != nil && entry.Event.ID == call.Id && entry.Event.Root == root && submitted(entry.Event.Signers)
	case len(entry.Call.Certified.Intent) > 0:
		return d.draft.Match(entry.Call.Certified) == nil
	}
	return entry.Call.ID == call.Id && entry.Ledger == root && submitted(entry.Call.Certified.Signers)
}

func (d *deal) verdict(command *cobra.Command) error {
	switch {
	case d.draft == nil:
		return nil
	case d.draft.Call().DryRun:
		return view.ErrDryRun
	case d.proved == nil:
		return fmt.Errorf("the receipts are genuine, but none is of that call: %w", cmp.Or(d.mismatch, errors.New("all are events")))
	}
	fmt.Fprintf(command.ErrOrStderr(), "The outcome of call %s is for these very terms.\n", d.proved.Id)
	return d.proved.Err()
}
