package migrate_test

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/testing/devnet/ports"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/receipt"
)

const patience = 3 * time.Minute

// network is a folder that a release left, with real validators in the test's process.
//
// The addresses in its genesis may be anyone's by now, so nothing dials them. The validators listen on free ports, and
// reach each other through a proxy that knows which. The client's copy of their addresses is rewritten.
type network struct {
	t      *testing.T
	ctx    context.Context
	dir    string
	folder *config.Network
	nodes  map[string]*node
	// moved maps an address of the genesis to the one that is used instead.
	moved map[string]string
}

type node struct {
	validator.Config
	cancel context.CancelFunc
	ended  chan struct{}
	err    error
}

// running bounds the networks that run at once. Each has up to 1,200 open files, and a process may have as few as 20,000.
var running = make(chan struct{}, 6)

func open(t *testing.T, name string) *network {
	running <- struct{}{}
	t.Cleanup(func() { <-running })
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	n := &network{t: t, ctx: ctx, dir: unpack(t, name), nodes: map[string]*node{}, moved: map[string]string{}}
	var err error
	n.folder, err = config.OpenNetwork(n.dir)
	must(t, err)
	pool := new(ports.Pool)
	t.Cleanup(pool.Release)
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = proxy.Close() })

	keys, _ := filepath.Glob(filepath.Join(n.dir, "validators", "*", "node.key"))
	for _, key := range keys {
		settings, err := config.LoadValidator(filepath.Dir(key))
		must(t, err)
		v := &node{}
		v.Config, err = settings.Node(nil, io.Discard)
		must(t, err)
		for _, address := range []*string{&v.PeerListen, &v.APIListen, &v.AdminListen} {
			n.moved[*address], err = pool.Take("127.0.0.1")
			must(t, err)
			*address = n.moved[*address]
		}
		v.Proxy, v.CacheBytes, v.StopPatience = proxy.Addr().String(), 1<<20, time.Hour
		v.Log = slog.New(slog.NewTextHandler(t.Output(), nil)).With("name", v.Name)
		n.nodes[v.Name] = v
	}
	go func() {
		for caller, err := proxy.Accept(); err == nil; caller, err = proxy.Accept() {
			go n.redirect(caller)
		}
	}()
	return n
}

// redirect serves one SOCKS5 request for an IPv4 address. Each message fits one read, since the caller awaits each answer.
func (n *network) redirect(caller net.Conn) {
	defer caller.Close()
	request := make([]byte, 16)
	_, _ = caller.Read(request)
	_, _ = caller.Write([]byte{5, 0})
	_, _ = io.ReadFull(caller, request[:10])
	wanted := netip.AddrPortFrom(netip.AddrFrom4([4]byte(request[4:])), binary.BigEndian.Uint16(request[8:]))
	callee, err := net.Dial("tcp", n.moved[wanted.String()])
	if err != nil {
		return
	}
	_, _ = caller.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
	go func() {
		relay(callee, caller)
		_ = callee.Close()
	}()
	relay(caller, callee)
}

// relay hides the sockets from io.Copy, which would open a pipe between them and keep it until some later garbage collection.
func relay(to, from net.Conn) { _, _ = io.Copy(struct{ io.Writer }{to}, struct{ io.Reader }{from}) }

// of returns the validators whose names begin with a prefix, in order.
func (n *network) of(prefix string) (nodes []*node) {
	for name, v := range n.nodes {
		if strings.HasPrefix(name, prefix) {
			nodes = append(nodes, v)
		}
	}
	slices.SortFunc(nodes, func(a, b *node) int { return strings.Compare(a.Name, b.Name) })
	return nodes
}

func (n *network) start(nodes ...*node) {
	for _, v := range nodes {
		ctx, cancel := context.WithCancel(n.ctx)
		ended := make(chan struct{})
		v.cancel, v.ended = cancel, ended
		go func() {
			defer close(ended)
			v.err = validator.Run(ctx, v.Config)
			v.Log.Info("stopped", "error", v.err)
		}()
		n.t.Cleanup(func() {
			cancel()
			<-ended
		})
	}
}

func (n *network) stop(nodes ...*node) {
	n.t.Helper()
	for _, v := range nodes {
		v.cancel()
		<-v.ended
		must(n.t, v.err)
	}
}

func (n *network) wipe(nodes ...*node) {
	for _, v := range nodes {
		must(n.t, os.RemoveAll(v.Dir))
	}
}

func (v *node) health() (health validator.Health) {
	if response, err := http.Get("http://" + v.AdminListen + "/health"); err == nil {
		defer response.Body.Close()
		_ = json.NewDecoder(response.Body).Decode(&health)
	}
	return health
}

func (n *network) until(what string, holds func() bool) {
	n.t.Helper()
	for !holds() {
		select {
		case <-n.ctx.Done():
			n.t.Fatal("gave up waiting until", what)
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func (n *network) signing(nodes ...*node) {
	n.t.Helper()
	for _, v := range nodes {
		n.until(v.Name+" signs", func() bool { health := v.health(); return health.Ready && health.Signing })
	}
}

func (n *network) signer(name string) client.Signer {
	key, err := n.folder.Key(name)
	must(n.t, err)
	return client.Signer{Name: name, Key: key}
}

// trust returns what the folder's clients knew.
func (n *network) trust() *receipt.Trust {
	trust, err := n.folder.Trust()
	must(n.t, err)
	return trust
}

// connect returns a client that has followed every handover.
func (n *network) connect() *client.Client {
	trust := n.trust()
	c := client.New(client.Config{Trust: trust})
	n.t.Cleanup(c.Close)
	redirect := func() {
		for _, ledger := range trust.Ledgers() {
			for _, v := range trust.Validators(ledger).Validators {
				v.ApiAddress = cmp.Or(n.moved[v.ApiAddress], v.ApiAddress)
			}
		}
	}
	redirect()
	if trust.Validators("a").Epoch == 0 {
		n.until("the handover is known", func() bool { c.Refresh(n.ctx); return trust.Validators("a").Epoch > 0 })
		redirect()
	}
	return c
}
