package drive

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"

	"harbourline.example/calltree/promises/record"
)

// devnet is a running `calltree devnet`, which is controlled only through the command line.
type devnet struct {
	binary, folder string
	process        *exec.Cmd
}

func startDevnet(ctx context.Context, binary, folder string, flags ...string) (*devnet, error) {
	d := &devnet{binary, folder, exec.CommandContext(ctx, binary, append([]string{"devnet", "--dir", folder}, flags...)...)}
	d.process.Cancel = func() error { return d.process.Process.Signal(syscall.SIGTERM) }
	d.process.WaitDelay = 10 * time.Second
	output, err := d.process.StdoutPipe()
	if err != nil {
		return nil, err
	}
	d.process.Stderr = d.process.Stdout
	if err := d.process.Start(); err != nil {
		return nil, err
	}
	var said []string
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if said = append(said, lines.Text()); strings.Contains(lines.Text(), "ready") {
			go func() { _, _ = io.Copy(io.Discard, output) }()
			return d, nil
		}
	}
	return nil, fmt.Errorf("the devnet did not start: %s: %w", strings.Join(said, "\n"), d.process.Wait())
}

func (d *devnet) stop() {
	_ = d.process.Cancel()
	_ = d.process.Wait()
}

func (d *devnet) run(ctx context.Context, args ...string) error {
	command := exec.CommandContext(ctx, d.binary, args...)
	command.Env = append(os.Environ(), "CALLTREE_NETWORK="+d.folder)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("calltree %s: %w: %s", strings.Join(args, " "), err, output)
	}
	return nil
}

func (d *devnet) deploy(ctx context.Context) error {
	file := filepath.Join(d.folder, "probe.star")
	if err := os.WriteFile(file, probeSource, 0o600); err != nil {
		return err
	}
	for _, ledger := range ledgers {
		if err := d.run(ctx, "devnet", "deploy", ledger, file); err != nil {
			return err
		}
	}
	return nil
}

// stopLine matches a crash, and the reasons for which docs/validator.md says that a validator stops.
var stopLine = regexp.MustCompile(`(?m)^(panic:|fatal error:|calltree: |.*state differs|.*rolled back).*`)

// inspectFolder notes the validators that stopped by themselves, and the keys left by those that have no seat.
func (d *devnet) inspectFolder(seated map[string]bool, into *record.Record) error {
	folders, err := os.ReadDir(filepath.Join(d.folder, "validators"))
	if err != nil {
		return err
	}
	for _, entry := range folders {
		folder := filepath.Join(d.folder, "validators", entry.Name())
		log, err := os.ReadFile(filepath.Join(folder, "validator.log"))
		if err != nil {
			return err
		}
		for _, line := range stopLine.FindAll(log, -1) {
			into.Stops = append(into.Stops, fmt.Sprintf("%s: %s", entry.Name(), line))
		}
		if keys, _ := filepath.Glob(filepath.Join(folder, "*.key")); !seated[entry.Name()] {
			into.KeptKeys = append(into.KeptKeys, keys...)
		}
	}
	return nil
}
