package cli

import (
	"errors"
	"io"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func walk(command *cobra.Command, visit func(*cobra.Command)) {
	for _, child := range command.Commands() {
		if !child.Hidden {
			visit(child)
			walk(child, visit)
		}
	}
}

func TestEveryCommandIsInTheManualAndHasExamplesThatParse(t *testing.T) {
	manual, err := os.ReadFile("../docs/cli.md")
	if err != nil {
		t.Fatal(err)
	}
	app, comment := App{Name: "calltree"}, regexp.MustCompile(`\s+(#|>).*`)
	walk(app.rootCommand(), func(command *cobra.Command) {
		if command.HasSubCommands() && command.Example == "" {
			return
		}
		path := strings.TrimPrefix(command.CommandPath(), app.Name+" ")
		if !strings.Contains(string(manual), "`"+path) {
			t.Errorf("docs/cli.md lacks %s", path)
		}
		if command.Example == "" {
			t.Errorf("%s has no example", path)
		}
		for line := range strings.Lines(strings.ReplaceAll(command.Example, "\\\n", "")) {
			if err := parse(app, strings.Fields(comment.ReplaceAllString(line, ""))[1:]); err != nil {
				t.Errorf("%s: %v", strings.TrimSpace(line), err)
			}
		}
	})
}

func parse(app App, args []string) error {
	command, rest, err := app.rootCommand().Find(args)
	if err != nil {
		return err
	}
	if err := command.ParseFlags(rest); err != nil {
		return err
	}
	return errors.Join(command.ValidateArgs(command.Flags().Args()), command.ValidateRequiredFlags(), command.ValidateFlagGroups())
}

func TestMisuseExitsWithTwo(t *testing.T) {
	for _, line := range []string{
		"nonsense", "call", "read --nonsense", "propose nonsense", "leader stepdown cash", "approve file", "read key -n a -p b",
	} {
		if code := Run(t.Context(), App{Name: "calltree"}, strings.Fields(line), io.Discard, io.Discard); code != exitUsage {
			t.Errorf("%s: exit code %d", line, code)
		}
	}
}

func TestArgumentsShowAsTheyWereSigned(t *testing.T) {
	var shown strings.Builder
	table := newTable(&shown)
	for _, field := range arguments([]byte("{\"price\":1,\"note\\r\":\"\u202e1\",\"price\":9007199254740993}")) {
		table.row(field[0], field[1])
	}
	const want = "price   1\nnote\\r  \"\\u202e1\"\nprice   9007199254740993\n"
	if err := table.Flush(); err != nil || shown.String() != want {
		t.Errorf("got %q, %v, want %q", shown.String(), err, want)
	}
}
