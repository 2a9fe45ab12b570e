package main

import (
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/term"

	"harbourline.example/calltree/internal/scenario/bench"
)

// progressLine rewrites one line each second on a terminal, and elsewhere adds one every five.
func progressLine(out io.Writer) func(bench.Progress) {
	const logEvery = 5 * time.Second
	file, ok := out.(*os.File)
	terminal := ok && term.IsTerminal(int(file.Fd()))
	return func(p bench.Progress) {
		line := fmt.Sprintf("%4.0f s: %d calls and reads done, %d rejected, %d refused, %d in flight",
			p.Elapsed.Seconds(), p.Succeeded, p.Rejected, p.Refused, p.InFlight)
		switch {
		case p.Last:
			fmt.Fprintf(out, "%s\n\n", line)
		case terminal:
			fmt.Fprintf(out, "\x1b[K%s\r", line)
		case p.Elapsed%logEvery == 0:
			fmt.Fprintln(out, line)
		}
	}
}
