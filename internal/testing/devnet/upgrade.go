package devnet

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"syscall"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/wire"
)

// linkPatience is how long a validator that has just been restarted may take to link with all the others.
const linkPatience = 5 * time.Second

// program returns the binary that runs a validator when it is honest.
func (v *seated) program() string {
	if v.earlier {
		return v.network.config.Earlier
	}
	return v.network.binary
}

// reinstall restarts some validators of a ledger on this release or on the earlier one, and returns once they sign again.
// An observer signs nothing, and need only be ready. Nobody is waited for while too few seats run.
func (n *Network) reinstall(ctx context.Context, ledger string, targets []*seated, earlier bool) error {
	if earlier && n.config.Earlier == "" {
		return errors.New("this devnet was started without --from, so it has no earlier release")
	}
	err := each(targets, func(v *seated) error {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.process.Load().end(syscall.SIGTERM)
		v.earlier = earlier
		return v.replaceProcess("")
	})
	if err != nil || !n.hasQuorum(ledger) {
		return err
	}
	return each(targets, func(v *seated) error {
		return v.await(ctx, func(h validator.Health) bool { return h.Ready && (h.Signing || h.Observer) })
	})
}

// hasQuorum reports whether enough of a ledger's seats run to make a block.
func (n *Network) hasQuorum(ledger string) bool {
	set, running := new(wire.ValidatorSet), 0
	for _, v := range n.seats(ledger) {
		set.Validators = append(set.Validators, v.public)
		if p := v.process.Load(); p.running() && !p.paused.Load() {
			running++
		}
	}
	return running >= set.Quorum()
}

// switchFormat puts a ledger into the newest format.
func (n *Network) switchFormat(ctx context.Context, ledger string) error {
	upgrade := &wire.Proposal_Upgrade{Upgrade: &wire.Upgrade{Format: limits.Format}}
	for until := time.Now().Add(linkPatience); ; time.Sleep(linkPatience / 20) {
		err := n.Enact(ctx, &wire.Proposal{Ledger: ledger, Change: upgrade})
		if !errors.Is(err, client.ErrRejected) || time.Now().After(until) {
			return err
		}
	}
}

// newestFormatOf asks the binary of a release, whose help for the switch names it.
func newestFormatOf(program string) (format uint32, err error) {
	help, err := exec.Command(program, "propose", "format", "--help").Output()
	if err == nil {
		_, err = fmt.Sscanf(string(help), "Switch a ledger to format %d", &format)
	}
	if err != nil {
		return 0, fmt.Errorf("%s does not say which format it knows, so name one: %w", program, err)
	}
	return format, nil
}
