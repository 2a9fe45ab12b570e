package validator

import (
	"log/slog"
	"net"
	"net/netip"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/process"
	"harbourline.example/calltree/wire"
)

// What a Config gets for a zero.
const (
	DefaultLogBytes      = 64 << 20
	DefaultBlockInterval = 16 * time.Millisecond
)

// Config is all that one validator needs.
type Config struct {
	Name string
	// Version names the binary's release.
	Version string
	// Dir is the validator's own folder. It holds no keys.
	Dir     string
	Genesis *genesis.File
	Ledger  *wire.LedgerGenesis
	// StateFile holds the ledger's first state. Without it, a validator with an empty disk waits for a snapshot.
	StateFile string
	Keys      certify.Keys
	// EpochFile, if it is set, is where the latest epoch is noted. It is beside the keys, so that it outlasts Dir.
	EpochFile string
	// MarkFile, if it is set, is beside the keys too. It shows whether Dir has been emptied or put back.
	MarkFile string
	// EraseKeys is called when the validator has been replaced, and at each start after that.
	EraseKeys func() error
	// Relaunch, if it is set, is called once Keys have been erased. It starts the process afresh, and returns only if it cannot.
	Relaunch func() error

	PeerListen, APIListen string
	// AdminListen serves health, metrics and profiles. It may be empty.
	AdminListen string
	// Proxy is a SOCKS5 proxy through which to dial other validators, or empty.
	Proxy string
	// PrivateLines are as in mesh.Config.
	PrivateLines []netip.Prefix
	// Lineages, if it is set, returns the handovers that the validator's operator has seen by now. They are checked before use.
	Lineages func() ([]*wire.Lineage, error)

	Contracts []contract.Definition
	Compile   func(name, source string) (contract.Program, error)
	Engines   map[string]order.Factory

	// CacheBytes is the memory for stored state. LogBytes is how much of the blocks is kept for others to catch up from, or
	// as much as the state takes if that is more.
	CacheBytes, LogBytes int64
	// Threads is how many execute every block. If it is zero, the validator chooses by its load.
	Threads int
	// MemoryBytes is the limit on the process's memory, or zero.
	MemoryBytes int64
	// ArchiveBytes is how much of the newest outcomes and events is kept. Zero keeps them all.
	ArchiveBytes int64
	// Backup, if it is set, is where the validator ships its checkpoints, its blocks and its history.
	Backup *storage.Storage
	// LocalHistoryBytes, if it is not zero, is how much of them stays on the disk. Older ones are served from Backup.
	LocalHistoryBytes int64
	// Files holds the archive, and says how full the disk is. It is the machine's own file system if nil.
	Files vfs.FS
	// BlockInterval is the least gap between the blocks that this validator proposes. A busy ledger's may open sooner.
	BlockInterval time.Duration
	// SplitAt, if it is not zero, is a height at which the operators know that no header was certified, so that the validator may
	// sign another header there than it did before.
	SplitAt uint64

	// Prioritise, if it is set, is told often how much the ledger waits for this validator. It must not block.
	Prioritise func(process.Urgency)
	// Executed, if it is set, is told the CPU time of each block. It does not block.
	Executed func(work time.Duration)

	// StopPatience is how long it waits for its disk when it stops. It is 10 s if zero.
	StopPatience time.Duration
	// BackupPatience, if it is not zero, is how long a ledger that starts waits for all its backups, before one witness will do.
	BackupPatience time.Duration
	// Clock is the time that the validator reports. It is time.Now if nil.
	Clock func() time.Time
	Log   *slog.Logger
	// WrapNetwork and Interceptors, if set, stand between the validator and everything that it says.
	WrapNetwork  func(mesh.Sender) mesh.Sender
	Interceptors []connect.Interceptor
	// WrapClients, if set, stands between the validator and its clients' connections.
	WrapClients func(net.Listener) net.Listener
}

func (cfg Config) nameOfLedger() string { return cfg.Ledger.GetValidators().GetLedger() }
