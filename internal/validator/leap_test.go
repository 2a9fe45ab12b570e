package validator_test

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
)

// hoardingCounter is a counter with a method that writes a quarter of a MiB, and says whether an earlier call's record is there.
func hoardingCounter() []contract.Definition {
	const hoard contract.Records[string] = "hoard/"
	type args struct {
		Turn uint64 `json:"turn"`
	}
	definitions := counter(1)
	definitions[0].Program.(contract.Native).Methods["hoard"] = contract.Func(func(ctx contract.Context, a args) (bool, error) {
		noise, value := rand.NewChaCha8([32]byte{byte(a.Turn)}), make([]byte, 8<<10)
		for n := range 16 {
			_, _ = noise.Read(value)
			hoard.Put(ctx, fmt.Sprint(a.Turn, "-", n), hex.EncodeToString(value))
		}
		_, found := hoard.Get(ctx, fmt.Sprint(a.Turn/2, "-0"))
		return found, nil
	}, contract.AnyMember)
	return definitions
}

// unorderedUntilFetching lets a validator ask for no block until it has asked for a part of a checkpoint.
type unorderedUntilFetching struct {
	mesh.Sender
	fetched atomic.Bool
}

func (u *unorderedUntilFetching) Send(to mesh.Key, channel mesh.Channel, message []byte) {
	var transfer nodepb.Transfer
	if channel == mesh.Snapshot && proto.Unmarshal(message, &transfer) == nil && transfer.GetFetch() != nil {
		u.fetched.Store(true)
	}
	if channel != mesh.Order || u.fetched.Load() {
		u.Sender.Send(to, channel, message)
	}
}

// hoarding starts a ledger, and stops two seats that have a checkpoint. Its function makes some large calls, and a checkpoint.
func (c *cluster) hoarding() (hoard func(calls int), away []*seated) {
	var lead atomic.Int64 // Clocks that run fast bring checkpoints sooner.
	for _, v := range c.seats {
		v.Contracts, v.LogBytes = hoardingCounter(), validator.DefaultLogBytes
		v.Clock = func() time.Time { return time.Now().Add(time.Duration(lead.Load())) }
	}
	turn := 0
	hoard = func(calls int) {
		for end := turn + calls; turn < end; turn++ {
			outcome, err := c.client.Do(c.ctx, client.Call{
				Method: "main/counter.hoard", Signers: []client.Signer{alice}, Patience: patience,
				Args: fmt.Appendf(nil, `{"turn": %d}`, turn),
			})
			if c.must(err); string(outcome.GetResult()) != "true" {
				c.t.Fatal("a record is missing at turn", turn)
			}
		}
		lead.Add(int64(limits.BusyCheckpointMs * time.Millisecond))
		c.add(0)
		c.watchdog.Reset(patience)
	}
	c.start(c.seats...)
	c.ready(c.seats...)
	for range 5 { // Execution waits for the third checkpoint back, so every seat then has one on its disk.
		hoard(10)
	}
	away = c.seats[5:]
	for _, v := range away {
		height := c.seats[0].health().Height
		c.until(v.Name+" is level", func() bool { return v.health().Height >= height })
	}
	c.stop(away...)
	return hoard, away
}

func TestSeatsThatHaveMissedMuchCopyTheChangesThoughTheBlocksAreKept(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	hoard, away := c.hoarding()
	for _, calls := range []int{25, 0, 25, 25, 0, 0, 0} {
		hoard(calls)
	}
	for _, v := range away { // On a crowded machine, they might otherwise replay the blocks before three seats had answered.
		v.WrapNetwork = func(network mesh.Sender) mesh.Sender { return &unorderedUntilFetching{Sender: network} }
	}
	c.start(away...)
	c.ready(away...)
	c.stop(c.seats[:2]...)
	hoard(10)
	for _, v := range away {
		c.wantInstalls(v, 1)
	}
	c.stop(away...)
	for _, v := range away {
		if floor := c.floorOf(v); floor != 1 {
			t.Errorf("%s calls the history below block %d pruned", v.Name, floor)
		}
	}
}

// unordered keeps a validator from getting any new block.
type unordered struct{ mesh.Sender }

func (u unordered) Send(to mesh.Key, channel mesh.Channel, message []byte) {
	if channel != mesh.Order {
		u.Sender.Send(to, channel, message)
	}
}

func TestAFolderThatIsOutOfDateStaysSoAfterALeap(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	hoard, away := c.hoarding()
	v, image := away[0], filepath.Join(t.TempDir(), "image")
	c.replaceFolder(image, v.Dir)
	c.start(v)
	c.ready(v)
	c.stop(v)
	c.replaceFolder(v.Dir, image)
	for _, calls := range []int{25, 0, 25, 25, 0, 0, 0} {
		hoard(calls)
	}
	v.WrapNetwork = func(network mesh.Sender) mesh.Sender { return unordered{network} }
	c.start(v)
	installed := fmt.Sprintf(`calltree_state_installs_total{ledger="main",validator=%q} 1`, v.Name)
	c.until("it has leapt", func() bool { return strings.Contains(string(v.get("/metrics")), installed) })
	c.stop(c.seats[:6]...)
	c.start(v)
	c.standStill(v)
}
