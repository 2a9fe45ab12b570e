package cli

import (
	"errors"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"harbourline.example/calltree/internal/ops/config"
)

// readNumbersExactly makes the flags of a command, and of those below it, refuse a number that would become another.
func readNumbersExactly(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		_, done := flag.Value.(exactValue)
		switch kind := flag.Value.Type(); {
		case done:
		case kind == "duration":
			flag.Value = exactValue{flag.Value, func(text string) error { return new(config.Duration).UnmarshalText([]byte(text)) }}
		case strings.HasPrefix(kind, "int"), strings.HasPrefix(kind, "uint"):
			flag.Value = exactValue{flag.Value, refuseOctal}
		}
	})
	for _, child := range command.Commands() {
		readNumbersExactly(child)
	}
}

type exactValue struct {
	pflag.Value
	check func(string) error
}

func (v exactValue) Set(text string) error {
	if err := v.check(text); err != nil {
		return err
	}
	return v.Value.Set(text)
}

var leadingZero = regexp.MustCompile(`^[-+]?0[0-9_]`)

func refuseOctal(text string) error {
	if leadingZero.MatchString(text) {
		return errors.New("a leading zero would make it octal")
	}
	return nil
}
