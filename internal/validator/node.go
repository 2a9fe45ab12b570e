// Package validator is one validator: the shell of goroutines, sockets and files around a pure ledger.
//
// A block takes one path. The engine orders it and syncs it, the ledger executes it, the block path certifies its
// header, and then other ledgers, the clients and the archive hear of it. A certified checkpoint goes to disk behind that.
// Package driver takes it along that path, and this package is the driver's host.
//
// The links and the listeners last as long as the process. Everything that depends on the ledger's state is a replica,
// which is built again when that state is found damaged, or is too old to be brought up to date.
package validator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/thread"
	"harbourline.example/calltree/internal/validator/api"
	"harbourline.example/calltree/internal/validator/driver"
	"harbourline.example/calltree/internal/validator/keyindex"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/snapshot"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

// stopPatience is how long a validator that is stopping waits for its parts. One that is held up by a failed or hung disk
// may never return, and to exit without it is as safe as a crash.
const stopPatience = 10 * time.Second

var errUnfinished = errors.New("it has stopped without waiting any longer for its disk, as if it had crashed")

type node struct {
	Config
	consortium []byte
	ledgerName string
	self       mesh.Key
	folder     *folder
	newEngine  order.Factory
	verifier   *certify.Verifier
	metrics    *metrics
	vitals     vitals
	mesh       *mesh.Mesh
	network    mesh.Sender
	sendAll    func(...mesh.Message)
	api        *api.Server
	fetcher    *snapshot.Fetcher
	stop       context.CancelCauseFunc
	// stopping is closed once the validator has been told to stop.
	stopping <-chan struct{}
	muster   *muster
	impasse  impasse
	backups  backupWait
	aside    aside
	// stoppedAt is the height that the last replica reached.
	stoppedAt atomic.Uint64

	// cautiousUntil is the driver's, and no leap is begun before replaysUntil. They change only between two replicas.
	cautiousUntil, replaysUntil time.Time
	// base names the last replica's checkpoint, or is nil if no leap can begin there.
	base atomic.Pointer[[]byte]
	// door stands in for the replica's while there is none.
	door    driver.Door
	current atomic.Pointer[replica]
	// forgottenEpoch is the noted epoch while this validator has no checkpoint from which to show handovers, and otherwise 0.
	forgottenEpoch atomic.Uint64
	// unreachable names the other ledgers that do not answer, and cutOff those whose batches arrive through other seats meanwhile.
	unreachable, cutOff atomic.Pointer[[]string]
	cuts                shownCuts
	// seatedIn is the last set in which this validator is known to have had a seat, or nil.
	seatedIn atomic.Pointer[wire.ValidatorSet]
}

// Run runs a validator until it cannot go on. It returns nil when the context ends. Once the validator has been replaced,
// it returns nil only when the seats have its history, and keeper.ErrStopped if the context ends first.
func Run(ctx context.Context, config Config) error {
	config.Files = cmp.Or(config.Files, vfs.Default)
	if !Retired(config.Dir) {
		if err := validate(ctx, config); !errors.Is(err, errRetired) {
			return err
		}
	}
	return keep(ctx, config)
}

func validate(ctx context.Context, config Config) error {
	n, err := newNode(config)
	if err != nil {
		return err
	}
	if n.folder, err = openFolder(config.Dir); err != nil {
		return err
	}
	defer n.folder.close()
	err = errors.Join(n.recallPutBack(), n.folder.refuseUnconfirmed(), n.folder.noteFounding(config.founding()))
	if err != nil {
		return err
	}
	marked, err := config.openMark(n.folder)
	if err != nil {
		return err
	}
	n.muster, n.stopping = newMuster(marked), ctx.Done()
	if err := n.trimAtStart(); err != nil {
		return fmt.Errorf("applying archive_mib: %w", err)
	}
	n.Log.Info("opened the data folder", "version", n.Version, "dir", n.Dir)
	if most := store.MostCacheBytes(n.MemoryBytes); 0 < most && most < n.CacheBytes {
		n.Log.Warn("cache_mib is more than the memory limit has room for, so the process may be killed", "fits_mib", most>>20)
	}

	n.recallAside()

	running, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stop(nil)
	defer context.AfterFunc(ctx, func() {
		n.handOver()
		stop(context.Cause(ctx))
	})()
	n.stop = stop
	err = n.run(running)
	switch cause := context.Cause(running); {
	case errors.Is(err, errRetired), ctx.Err() != nil && errors.Is(err, errUnfinished):
		return err
	case ctx.Err() != nil:
		return nil
	case cause != nil:
		return cause
	}
	return err
}

func newNode(config Config) (*node, error) {
	config.LogBytes = cmp.Or(config.LogBytes, DefaultLogBytes)
	config.BlockInterval = cmp.Or(config.BlockInterval, DefaultBlockInterval)
	config.StopPatience = cmp.Or(config.StopPatience, stopPatience)
	if config.Clock == nil {
		config.Clock = time.Now
	}
	public, err := identity.PublicKey(config.Keys.Node)
	if err != nil || len(public) != len(mesh.Key{}) {
		return nil, errors.New("a node key must be an Ed25519 key")
	}
	n := &node{
		Config:     config,
		consortium: config.Genesis.ID,
		ledgerName: config.Ledger.GetValidators().GetLedger(),
		self:       mesh.Key(public),
		newEngine:  config.Engines[config.Ledger.GetEngine()],
		verifier:   certify.NewVerifier(),
	}
	if n.newEngine == nil {
		return nil, fmt.Errorf("ledger %s is ordered by %q, which this binary does not have", n.ledgerName, config.Ledger.GetEngine())
	}
	n.metrics, n.door = newMetrics(n), driver.NewDoor(n.ledgerName, thread.Runtime{})
	return n, nil
}

func (n *node) run(ctx context.Context) error {
	peers, err := listen(ctx, "other validators", n.PeerListen)
	if err != nil {
		return err
	}
	defer peers.Close()
	clients, err := listen(ctx, "clients", n.APIListen)
	if err != nil {
		return err
	}
	defer clients.Close()
	if n.WrapClients != nil {
		clients = n.WrapClients(clients)
	}
	if err := n.link(peers); err != nil {
		return err
	}
	keys := &keyindex.Index{Dir: n.folder.path(keysDir)}
	n.api = api.New(api.Config{
		Consortium: n.consortium, Ledger: n.ledgerName, Verifier: n.verifier, Backend: backend{n}, NextBlock: n.nextBlock,
		Fate: n.fate, Stranded: n.stranded, OwnDiskFull: n.ownDiskFull, Speaks: n.speaks, Diagnose: n.diagnose,
		Show: n.show, Lacks: n.lacks, Keys: keys, Stored: n.stored, Survey: n.survey, Allowance: n.allowance, Report: n.report,
		Lags: n.lags,
	})

	group, ctx := errgroup.WithContext(ctx)
	if n.AdminListen != "" {
		group.Go(func() error { return n.serveAdmin(ctx) })
	}
	group.Go(func() error { return n.mesh.Run(ctx, n) })
	group.Go(func() error { return api.Serve(ctx, clients, n.Keys.Node, n.api, n.Interceptors...) })
	group.Go(func() error { return n.awaitRetirement(ctx) })
	group.Go(func() error { return n.logWarnings(ctx) })
	group.Go(func() error { return n.watchVitals(ctx) })
	group.Go(func() error { return n.indexKeys(ctx, keys) })
	group.Go(func() error { return n.watchReach(ctx) })
	group.Go(func() error { return n.seekUnreachable(ctx) })
	group.Go(func() error { return n.replicateUnlessPutBack(ctx) })
	group.Go(func() error { return n.sayLastWords(ctx) })
	group.Go(func() error { return n.runMuster(ctx) })
	group.Go(func() error { return n.watchForImpasse(ctx) })
	group.Go(func() error { return n.serveOperator(ctx) })
	ended := make(chan error, 1)
	go func() { ended <- group.Wait() }()
	<-ctx.Done()
	select {
	case err := <-ended:
		return err
	case <-time.After(n.StopPatience):
		n.Log.Error("exiting without waiting any longer for the disk", "waited", n.StopPatience)
		return fmt.Errorf("%w; %w", context.Cause(ctx), errUnfinished)
	}
}

func listen(ctx context.Context, whom, address string) (net.Listener, error) {
	listener, err := (&net.ListenConfig{}).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listening for %s: %w", whom, err)
	}
	return listener, nil
}

func (n *node) link(listener net.Listener) (err error) {
	founders := n.Ledger.GetValidators()
	n.noteSeat(founders)
	n.mesh, err = mesh.New(mesh.Config{
		Consortium:   n.consortium,
		Founding:     n.founding(),
		Name:         n.Name,
		Key:          n.Keys.Node,
		Listener:     listener,
		Proxy:        n.Proxy,
		PrivateLines: n.PrivateLines,
		Founders:     n.Genesis.Ledgers,
		Verifier:     n.verifier,
		Roster:       mesh.Roster{Validators: founders},
		Lost:         n.lost,
		Cut:          n.cuts.add,
		Witness:      witness{n},
		Log:          n.Log,
	})
	if err != nil {
		return err
	}
	n.network, n.sendAll = n.mesh, n.mesh.SendAll
	if n.WrapNetwork != nil {
		n.network = n.WrapNetwork(n.network)
		n.sendAll = func(messages ...mesh.Message) {
			for _, message := range messages {
				n.network.Send(message.To, message.Channel, message.Bytes)
			}
		}
	}
	n.fetcher = snapshot.NewFetcher(n.snapshotConfig(), n.newestValidators)
	return nil
}

func (n *node) snapshotConfig() snapshot.Config {
	return snapshot.Config{
		Consortium: n.consortium, Ledger: n.ledgerName, Key: n.Keys.Node, Network: n.channel(mesh.Snapshot), Log: n.Log,
		Agrees: n.agrees, Stale: n.staleAnswer,
	}
}

// Receive implements mesh.Handler. Without a replica, only a snapshot and the word that a seat is stopping are of interest.
func (n *node) Receive(from mesh.Peer, channel mesh.Channel, message []byte) {
	if channel == mesh.Snapshot {
		n.impasse.hear(from.Key, message)
	}
	if !n.muster.admits(from.Key, channel, message) {
		return
	}
	if r := n.current.Load(); r != nil {
		r.receive(from, channel, message)
	} else if admitted := n.door.Admit(context.Background(), from, channel, len(message)); admitted && channel == mesh.Snapshot {
		n.fetcher.Receive(from.Key, message)
	} else if admitted && channel == mesh.Archive {
		n.overhearStop(from.Key, message)
	}
}

// Connected implements mesh.Handler.
func (n *node) Connected(peer mesh.Key) {
	if r := n.current.Load(); r != nil {
		r.driver.Connected(peer)
	}
}

func (n *node) lost(peer mesh.Key) {
	if r := n.current.Load(); r != nil {
		r.driver.Lost(peer)
	}
}

func (n *node) nextBlock() (at time.Time, gap time.Duration) {
	if r := n.current.Load(); r != nil {
		return r.driver.NextBlock()
	}
	return at, 0
}

func (n *node) stranded() bool {
	r := n.current.Load()
	return r != nil && !n.muster.mark.Stale() && r.driver.Stranded(r.archive.Highest())
}

// channel is the mesh as one of its users sees it.
type channel struct {
	sendAll func(...mesh.Message)
	channel mesh.Channel
}

func (n *node) channel(c mesh.Channel) order.Network { return channel{n.sendAll, c} }

func (c channel) Send(to order.NodeKey, message []byte) { c.SendWithin(to, message, 0) }

func (c channel) SendWithin(to order.NodeKey, message []byte, within time.Duration) {
	c.sendAll(mesh.Message{To: to, Channel: c.channel, Bytes: message, Within: within})
}
