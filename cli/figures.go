package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/batch"
)

// agree returns an error unless a file has the count that its sender states, and the sums that are stated or
// confirmed. A run that sends nothing needs none.
func (b *batchFlags) agree(ctx context.Context, command *cobra.Command, file *batch.File, mayAsk bool) error {
	if command.Flags().Changed("rows") && b.rows < 1 {
		return fmt.Errorf("--rows says %d, and the file has %s", b.rows, batch.Figures{Rows: len(file.Lines)})
	}
	stated, err := batch.ParseFigures(b.rows, b.sums)
	if err != nil {
		return err
	}
	err = file.Agree(stated)
	keyboard, _ := command.InOrStdin().(*os.File)
	switch {
	case !errors.Is(err, batch.ErrUnstated):
		return err
	case b.check || b.seal || b.sender.Terms.DryRun || b.sender.OnlyOutcomes:
		return nil
	case b.rows == 0 || !mayAsk || keyboard == nil || !isTerminal(keyboard) || !isTerminal(command.ErrOrStderr()):
		return err
	}
	found, err := file.Figures(stated)
	if err != nil {
		return err
	}
	if err := file.CheckEnd(found); err != nil {
		return err
	}
	question := plain(fmt.Sprintf("%s has %s.", b.subject, found)) + "\nDo your own books say the same? Type yes to send it: "
	if !confirmed(ctx, keyboard, command.ErrOrStderr(), question) {
		return errors.New("the figures were not confirmed")
	}
	return nil
}

func confirmed(ctx context.Context, in io.Reader, out io.Writer, question string) bool {
	fmt.Fprint(out, question)
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(in).ReadString('\n')
		answers <- strings.ToLower(strings.TrimSpace(answer))
	}()
	select {
	case answer := <-answers:
		return answer == "yes" || answer == "y"
	case <-ctx.Done():
		return false
	}
}
