// Command calltree-liar is a validator that lies, for testing a devnet. The devnet starts it for the `lie` fault.
//
// It runs the real validator, and stands between that and the world, so no honest binary holds any of this.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"harbourline.example/calltree/harbourline"
	"harbourline.example/calltree/internal/testing/devnet"
	"harbourline.example/calltree/internal/testing/fault"
	"harbourline.example/calltree/internal/validator"
)

var lies = map[string]func(*liar){
	"equivocate": equivocate,
	"forge":      forge,
	"censor":     censor,
	"garbage":    garble,
	"dawdle":     dawdle,
	"replay":     replay,
	"starve":     starve,
	"mislead":    mislead,
}

func main() {
	how := flag.String("how", "", "the way to lie: "+strings.Join(fault.Lies, ", "))
	flag.Parse()
	if lies[*how] == nil || flag.NArg() != 1 {
		fmt.Fprintln(os.Stderr, "usage: calltree-liar --how "+strings.Join(fault.Lies, "|")+" SETTINGS")
		os.Exit(2)
	}
	if err := run(lies[*how], flag.Arg(0)); err != nil {
		fmt.Fprintln(os.Stderr, "calltree-liar:", err)
		os.Exit(1)
	}
}

func run(lie func(*liar), settings string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, config, err := devnet.Child(ctx, settings, harbourline.Contracts())
	if err != nil {
		return err
	}
	l, err := newLiar(config)
	if err != nil {
		return err
	}
	lie(l)
	return validator.Run(ctx, l.install())
}
