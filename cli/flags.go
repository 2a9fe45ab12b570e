package cli

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"harbourline.example/calltree/internal/ops/config"
)

// readNumbersExactly makes the flags of a command, and of those below it, refuse a number that would become another,
// and an empty value that would pass for no flag at all.
func readNumbersExactly(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		_, done := flag.Value.(exactValue)
		switch kind := flag.Value.Type(); {
		case done:
		case slices.Contains(neverEmpty, flag.Name):
			flag.Value = exactValue{flag.Value, refuseEmpty}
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

// neverEmpty names the flags whose default does something else: it makes a new id, keeps no file, picks a network or a member,
// proposes a contract that is built in, or serves without TLS.
var neverEmpty = []string{
	"id", "receipt", "csv", "network", "profile", "validator", "trust", "as", "submitter",
	"cut", "source", "tls-cert", "tls-key", "token-file",
}

func refuseEmpty(text string) error {
	if text == "" {
		return errors.New("it is empty, perhaps because a variable is not set: give it a value, or leave the flag out")
	}
	return nil
}
