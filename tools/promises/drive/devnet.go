package drive

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"harbourline.example/calltree/tools/promises/record"
)

// Trouble is what a devnet goes through.
type Trouble string

// Changes are rotations and other governance. Brief is a little of the first three. Sizes has ledgers that differ in size,
// grow and shrink, and have observers. Switch begins in the format before. Losses are of all of a ledger's folders,
// and Cuts are of blocks too. Sites and DistantLiars put the validators at four sites. Floods are of data and of calls.
// Ailments are sick machines, sites that come and go, and broken links, at four sites.
// Surges are overloads at four sites, each with faults in its midst.
// Together has mixed sizes, observers and four sites at once, and Trading adds Setting.Deals to those.
const (
	Crashes      Trouble = "crashes"
	Liars        Trouble = "liars"
	Changes      Trouble = "changes"
	Brief        Trouble = "brief"
	Sizes        Trouble = "sizes"
	Switch       Trouble = "switch"
	Losses       Trouble = "losses"
	Cuts         Trouble = "cuts"
	Sites        Trouble = "sites"
	DistantLiars Trouble = "distant liars"
	Floods       Trouble = "floods"
	Ailments     Trouble = "ailments"
	Surges       Trouble = "surges"
	Together     Trouble = "together"
	Trading      Trouble = "trading"
)

// Devnet is a consortium that the driver starts and troubles itself, through the command line.
type Devnet struct {
	Engine, Scheme string
	Trouble        Trouble
}

// longestTrouble is how long the faults may take, with the recovery from each. It also sizes the stock of cargoes.
func (d Devnet) longestTrouble() time.Duration {
	const lyingRound = 17 * time.Second
	switch d.Trouble {
	case Liars:
		return time.Duration(len(lyingKinds)) * lyingRound
	case Sizes, Switch, Losses, Cuts, Sites, DistantLiars, Floods, Ailments, Surges, Together, Trading:
		return 4 * time.Minute
	default:
		return 2 * time.Minute
	}
}

// shape is the devnet's flags for its trouble.
func (d Devnet) shape(s Setting) []string {
	switch {
	case d.Trouble == Sizes || d.Trouble == Together || d.Trouble == Trading:
		return []string{"--seats", mixedSizes, "--observers", "1"}
	case d.Trouble == Losses || d.Trouble == Cuts:
		return []string{"--seats", mixedSizes, "--observers", "1", "--backup", s.storage()}
	case d.Trouble == Switch && s.Earlier != "":
		return []string{"--from", s.Earlier}
	case d.Trouble == Switch:
		return []string{"--format", "6"}
	default:
		return nil
	}
}

// Run starts the devnet in the setting's Network, which must be empty, and records it.
func (d Devnet) Run(ctx context.Context, s Setting) (*record.Record, error) {
	s.Validators = filepath.Join(s.Network, "validators", "*")
	s.observed, s.lossy = slices.Contains(d.shape(s), "--observers"), d.Trouble == Cuts
	s.hot = slices.Contains([]Trouble{Sites, DistantLiars, Ailments, Together, Trading}, d.Trouble)
	s.stock = s.Rate * int(d.longestTrouble().Seconds()) / 5
	s.extras = d.Trouble != Switch
	stop, err := d.start(ctx, s)
	if err != nil {
		return &record.Record{}, err
	}
	defer stop()
	if err := s.deploy(ctx, 1); err != nil {
		return &record.Record{}, err
	}
	if s.extras {
		if err := s.openPort(ctx); err != nil {
			return &record.Record{}, err
		}
	}
	return s.record(ctx, func(ctx context.Context, r *run) error {
		ctx, cancel := context.WithTimeout(ctx, d.longestTrouble())
		defer cancel()
		a := newAuthor(s.Seed, "faults")
		beats := map[Trouble]func() []beat{
			Crashes: a.crashes, Liars: a.lies, Changes: a.changes, Brief: a.brief, Floods: a.floods,
			Sizes: a.sizes, Switch: a.switches, Losses: a.losses, Cuts: a.cuts, Sites: a.sites, DistantLiars: a.distantLies,
			Ailments: a.ailments, Surges: a.surges, Together: a.together, Trading: a.trading,
		}[d.Trouble]()
		if d.Trouble == Switch && s.Earlier != "" {
			beats = append(a.restarts(), beats...)
		}
		if d.Engine == "simplex" && d.Trouble == Crashes {
			beats = append(a.homecoming(), beats...)
		}
		return r.inflict(ctx, beats)
	})
}

func (d Devnet) start(ctx context.Context, s Setting) (stop func(), err error) {
	process := program(ctx, s.Binary, append([]string{
		"devnet", "--dir", s.Network, "--engine", d.Engine, "--scheme", d.Scheme,
		"--accounts", strconv.Itoa(accounts), "--cargoes", strconv.Itoa(s.stock + s.allDeals()),
	}, d.shape(s)...)...)
	output, err := process.StdoutPipe()
	if err != nil {
		return nil, err
	}
	process.Stderr = process.Stdout
	if err := process.Start(); err != nil {
		return nil, err
	}
	var said []string
	for lines := bufio.NewScanner(output); lines.Scan(); {
		said = append(said, lines.Text())
		if strings.Contains(lines.Text(), "ready") {
			go func() { _, _ = io.Copy(io.Discard, output) }()
			return func() { _, _ = process.Cancel(), process.Wait() }, nil
		}
	}
	return nil, fmt.Errorf("the devnet did not start: %s: %w", strings.Join(said, "\n"), process.Wait())
}

// program is asked to stop when the context ends.
func program(ctx context.Context, name string, args ...string) *exec.Cmd {
	process := exec.CommandContext(ctx, name, args...)
	process.Cancel = func() error { return process.Process.Signal(syscall.SIGTERM) }
	process.WaitDelay = 10 * time.Second
	return process
}

func (s Setting) calltree(ctx context.Context, args ...string) *exec.Cmd {
	command := program(ctx, s.Binary, args...)
	command.Env = append(os.Environ(), "CALLTREE_NETWORK="+s.Network)
	return command
}

func (s Setting) command(ctx context.Context, args ...string) error {
	if output, err := s.calltree(ctx, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("calltree %s: %w: %s", strings.Join(args, " "), err, output)
	}
	return nil
}

func (s Setting) deploy(ctx context.Context, version int) error {
	file := filepath.Join(s.Network, "probe.star")
	source := strings.Replace(probeSource, "VERSION = 1", "VERSION = "+strconv.Itoa(version), 1)
	if err := os.WriteFile(file, []byte(source), 0o600); err != nil {
		return err
	}
	for _, ledger := range ledgers {
		if err := s.command(ctx, "devnet", "deploy", ledger, file); err != nil {
			return err
		}
	}
	return nil
}
