// Package snapshot copies a checkpoint to a validator that cannot get there by replaying blocks.
//
// Every validator keeps its last few checkpoints readable, at no cost until one is asked for. The asker picks a height
// that several hold, and pins it. Each of them then cuts that checkpoint into parts and signs the list of their hashes.
// Three equal lists include an honest one, so each part can be checked as it arrives, whoever sends it.
//
// That holds only if the signers are the ledger's present validators, and an asker with an old or empty disk may know only
// a past set, of which four keys may have been kept. So it first waits until five seats of its set have answered. One of
// them is then honest, and an honest validator answers only an asker that knows all its handovers.
// A seat that has no checkpoint may know of none, so it counts only after a wait.
package snapshot

import (
	"crypto"
	"crypto/sha256"
	"log/slog"
	"time"

	"github.com/golang/snappy"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
)

const (
	// partBytes is the size past which a part is closed.
	partBytes = 1 << 20
	// heldCheckpoints is how many of the newest checkpoints can be pinned.
	heldCheckpoints = 3
	// heldRecordBytes is the most that their records take of the disk, unless the newest alone takes more.
	heldRecordBytes = 256 << 20
	// largestPart is where a run of keys is cut, even within a value. Earlier releases cannot join the pieces, so it is close to
	// the most that they could take.
	largestPart = mesh.MessageBytes - partBytes
)

// Config is what both ends of a transfer need.
type Config struct {
	Consortium []byte
	Ledger     string
	Key        crypto.Signer
	Network    order.Network
	// Agrees reports whether an asker, which may be this validator, knows of the latest epoch that this one has been in.
	Agrees func(asker order.NodeKey) bool
	// Stale returns what the validator answers in place of its checkpoints, or nil if its folder is sound. It may be nil.
	Stale func() *nodepb.Stale
	// Cramped reports whether the disk is down to its reserve. It is only for a Server, and may be nil.
	Cramped func() bool
	// Crowding is long while the machines are short of CPU. It is only for a Server, and may be nil.
	Crowding func() time.Duration
	// CPUTime runs a function, and returns how long it had a core. It is only for a Server, and may be nil.
	CPUTime func(func()) time.Duration
	Log     *slog.Logger
}

// Digest is what a validator signs to vouch for an encoded manifest.
func Digest(consortium []byte, ledger string, manifest []byte) identity.Digest {
	return identity.Hash("calltree/snapshot", consortium, []byte(ledger), manifest)
}

// listing asks which checkpoints a validator holds. It also keeps the asker's pin there.
var listing = &nodepb.Transfer{Step: &nodepb.Transfer_List{List: true}}

// answer says which checkpoints this validator holds, unless that would confirm a set which has been replaced. A list of
// those that changes lead to repeats the question's since.
func (c *Config) answer(asker order.NodeKey, held *nodepb.Held, since []byte) {
	if !c.Agrees(asker) {
		return
	}
	reply := &nodepb.Transfer{Step: &nodepb.Transfer_Held{Held: held}, Since: since}
	if stale := c.stale(); stale != nil {
		reply.Step = &nodepb.Transfer_Stale{Stale: stale}
	}
	c.send(asker, reply)
}

func (c *Config) stale() *nodepb.Stale {
	if c.Stale == nil {
		return nil
	}
	return c.Stale()
}

func listOf(since []byte) *nodepb.Transfer { return &nodepb.Transfer{Step: listing.Step, Since: since} }

func pinOf(height uint64, since []byte) *nodepb.Transfer {
	return &nodepb.Transfer{Step: &nodepb.Transfer_Pin{Pin: height}, Since: since}
}

func (c *Config) send(to order.NodeKey, transfer *nodepb.Transfer) {
	message, _ := proto.Marshal(transfer) // It has no strings, which alone can make this fail.
	c.Network.Send(to, message)
}

// expand returns a part as it was hashed, or nil. Parts travel compressed, but compressors may differ between binaries.
func expand(compressed []byte) []byte {
	if size, err := snappy.DecodedLen(compressed); err != nil || size > mesh.MessageBytes {
		return nil
	}
	part, _ := snappy.Decode(nil, compressed) // It is nil on an error.
	return part
}

func hashPart(part []byte) []byte {
	hash := sha256.Sum256(part)
	return hash[:]
}
