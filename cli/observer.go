package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/wire"
)

func (now standing) observer(name string) *wire.Validator {
	if i := slices.IndexFunc(now.Observers, func(observer *wire.Validator) bool { return observer.Name == name }); i >= 0 {
		return now.Observers[i]
	}
	return nil
}

func (app App) proposeObserver() *cobra.Command {
	return app.proposal("observer LEDGER PUBLIC-FILE", "Admit an observer, which follows the ledger without a seat",
		"observer cash standby.json --out observer.proposal", 1,
		func(proposal *wire.Proposal, args []string, now standing) error {
			observer, err := config.ReadPublicValidator(args[0])
			if err != nil {
				return err
			}
			switch known := now.observer(observer.Name); {
			case proto.Equal(known, observer):
				return fmt.Errorf("%s is an observer already, so %w", observer.Name, errNoChange)
			case now.Validators.Seat(observer.NodeKey) >= 0:
				return fmt.Errorf("%s has a seat, and an observer needs keys of its own", observer.Name)
			case known != nil:
				now.note("%s is an observer already, and this replaces its keys and addresses", observer.Name)
			}
			proposal.Change = &wire.Proposal_Observer{Observer: observer}
			return certify.NewVerifier().Validator(observer)
		})
}

func (app App) proposeDismissal() *cobra.Command {
	return app.proposal("dismissal LEDGER OBSERVER", "Remove an observer", "dismissal cash inst07-standby --out dismiss.proposal", 1,
		func(proposal *wire.Proposal, args []string, now standing) error {
			if now.observer(args[0]) == nil {
				return fmt.Errorf("%.80q is not an observer, so %w", args[0], errNoChange)
			}
			if waiting := now.Rotation; waiting.GetNewcomer().GetName() == args[0] {
				now.note("seat %d waits for %s, which may follow the ledger until that rotation is called off", waiting.Seat, args[0])
			}
			proposal.Change = &wire.Proposal_Observer{Observer: &wire.Validator{Name: args[0]}}
			return nil
		})
}

func describeObserver(t table, observer *wire.Validator) {
	if len(observer.GetNodeKey()) == 0 {
		t.row("Change", "remove observer "+observer.GetName())
		t.row("  it keeps", "all that it has been sent so far")
		return
	}
	t.row("Change", "admit observer "+observer.Name+", in place of any of that name")
	t.row("  role", "OBSERVER: it will see every call and every key, and has no vote")
	describeValidator(t, observer)
}
