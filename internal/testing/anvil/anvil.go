// Package anvil runs a real EVM chain on loopback, for tests, examples and measurements.
package anvil

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"harbourline.example/calltree/internal/testing/devnet/ports"
	"harbourline.example/calltree/port/evm/chain"
)

const startsWithin = 2 * time.Minute

// Options say what kind of chain to run. Its blocks have 30 million gas.
type Options struct {
	// BlockTime is the time between blocks. With zero, each transaction is mined at once.
	BlockTime time.Duration
	// Hardfork is osaka unless it is given.
	Hardfork string
	// Free gives the chain no base fee, as private chains have. Otherwise the fee grows while blocks are over half full.
	Free bool
	// Gratis also has it take transactions that pay no tip.
	Gratis bool
}

// Chain is one anvil process. It calls each block finalized at once, so witnesses of one that has reorgs must be given a depth.
type Chain struct {
	*chain.Node
	URL string

	blockTime time.Duration
	dir       string
	ports     ports.Pool
	process   *exec.Cmd
}

// For returns a running chain that ends with the test.
func For(t testing.TB, options Options) *Chain {
	t.Helper()
	c, err := New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.Close(); err != nil {
			t.Error(err)
		}
	})
	return c
}

// New starts a chain. It needs anvil on the PATH.
func New(options Options) (*Chain, error) {
	c := &Chain{blockTime: options.BlockTime}
	if err := c.start(options); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Chain) start(options Options) error {
	address, err := c.ports.Take("127.0.0.1")
	if err != nil {
		return err
	}
	c.URL = "http://" + address
	if c.Node, err = chain.NewNode(c.URL); err != nil {
		return err
	}
	if c.dir, err = os.MkdirTemp("", "anvil"); err != nil {
		return err
	}
	log, err := os.Create(filepath.Join(c.dir, "log"))
	if err != nil {
		return err
	}
	defer log.Close()
	host, port, _ := net.SplitHostPort(address)
	process := exec.Command("anvil", "--quiet", "--host", host, "--port", port, "--accounts", "0", "--cache-path", c.dir,
		"--hardfork", cmp.Or(options.Hardfork, "osaka"), "--gas-limit", "30000000", "--slots-in-an-epoch", "0", "--prune-history", "64")
	if options.BlockTime > 0 {
		process.Args = append(process.Args, "--block-time", fmt.Sprint(options.BlockTime.Seconds()))
	}
	if options.Gratis {
		process.Args = append(process.Args, "--gas-price", "0", "--disable-min-priority-fee")
	}
	if options.Free || options.Gratis {
		process.Args = append(process.Args, "--block-base-fee-per-gas", "0")
	}
	process.Stdout, process.Stderr = log, log
	if err := process.Start(); err != nil {
		return err
	}
	c.process = process
	ctx, cancel := context.WithTimeout(context.Background(), startsWithin)
	defer cancel()
	for ; ; time.Sleep(chain.Poll) {
		_, err := c.ID(ctx)
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			said, _ := os.ReadFile(log.Name())
			return fmt.Errorf("anvil has not started: %w\n%s", err, said)
		}
	}
}

// Close ends the chain.
func (c *Chain) Close() error {
	defer c.ports.Release()
	var err error
	if c.process != nil {
		c.Node.Close()
		err = c.process.Process.Kill()
		_ = c.process.Wait() // How it ended does not matter.
		c.process = nil
	}
	return errors.Join(err, os.RemoveAll(c.dir))
}

// Freeze stops the chain and its node for a time.
func (c *Chain) Freeze(pause time.Duration) error {
	err := c.process.Process.Signal(syscall.SIGSTOP)
	time.Sleep(pause)
	return errors.Join(err, c.process.Process.Signal(syscall.SIGCONT))
}

// Key returns the text of a private key that is made from a name, and so is no secret.
func Key(name string) string { return fmt.Sprintf("%x", chain.Keccak([]byte(name))) }

// Account gives plenty of ether to the Key of a name, and returns its account.
func (c *Chain) Account(ctx context.Context, name string) (*chain.Account, error) {
	key, err := chain.ParseKey(Key(name))
	if err != nil {
		return nil, err
	}
	return chain.NewAccount(c.Node, key, 0), c.Ask(ctx, nil, "anvil_setBalance", key.Address(), "0x1000000000000000000000000")
}

// Mine makes some blocks at once.
func (c *Chain) Mine(ctx context.Context, blocks int) error {
	return c.Ask(ctx, nil, "anvil_mine", chain.Quantity(blocks))
}

// Reorg replaces the latest blocks with as many empty ones, and forgets their transactions. Anvil can leave a gap in
// its chain if it is mining meanwhile. So its timer is stopped, and one more block is asked for, which waits for any other.
func (c *Chain) Reorg(ctx context.Context, blocks int) (err error) {
	if c.blockTime > 0 {
		err = errors.Join(c.mineEvery(ctx, 0), c.Mine(ctx, 1))
		defer func() { err = errors.Join(err, c.mineEvery(ctx, c.blockTime)) }()
	}
	return errors.Join(err, c.Ask(ctx, nil, "anvil_reorg", blocks, []any{}))
}

func (c *Chain) mineEvery(ctx context.Context, gap time.Duration) error {
	return c.Ask(ctx, nil, "evm_setIntervalMining", int(gap.Seconds()))
}

// Skip moves the chain's clock on, and makes a block.
func (c *Chain) Skip(ctx context.Context, by time.Duration) error {
	return errors.Join(c.Ask(ctx, nil, "evm_increaseTime", chain.Quantity(by.Seconds())), c.Mine(ctx, 1))
}

// Relay returns a node that passes requests on to the chain, but for those to which a function gives the body of a reply.
func (c *Chain) Relay(t testing.TB, reply func(method string, params []json.RawMessage) string) *chain.Node {
	t.Helper()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var asked struct {
			Method string
			Params []json.RawMessage
		}
		body, _ := io.ReadAll(r.Body) // The chain refuses whatever is not whole.
		if json.Unmarshal(body, &asked) == nil {
			if own := reply(asked.Method, asked.Params); own != "" {
				_, _ = io.WriteString(w, own)
				return
			}
		}
		to, _ := url.Parse(c.URL) // It was made from an address.
		r.Body = io.NopCloser(bytes.NewReader(body))
		httputil.NewSingleHostReverseProxy(to).ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	node, err := chain.NewNode(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	return node
}
