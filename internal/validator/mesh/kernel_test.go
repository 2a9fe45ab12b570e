package mesh

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// These print what the system's own TCP does to a link. They change the firewall, so they need a network namespace of their own:
//
//	go test -c -o mesh.test ./internal/validator/mesh && unshare --net ./mesh.test -test.run Kernel -test.v -firewall
var firewall = flag.Bool("firewall", false, "measure links under nftables rules, in a network namespace with nothing else in it")

// stopwatch notes when each message was sent, and when it arrived.
type stopwatch struct {
	mu            sync.Mutex
	sent, arrived []time.Time
}

func (s *stopwatch) Receive(_ Peer, _ Channel, message []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sent, s.arrived = append(s.sent, time.Unix(0, int64(binary.BigEndian.Uint64(message)))), append(s.arrived, time.Now())
}

func (*stopwatch) Connected(Key) {}

func (s *stopwatch) take() (sent, arrived []time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sent, arrived, s.sent, s.arrived = s.sent, s.arrived, nil, nil
	return sent, arrived
}

func shell(t *testing.T, command string) string {
	out, err := exec.CommandContext(t.Context(), "sh", "-c", command).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v: %s", command, err, out)
	}
	return string(out)
}

func dropPackets(t *testing.T, match string) {
	shell(t, `nft 'add table inet f; add chain inet f in { type filter hook input priority 0; }; add rule inet f in `+match+` drop'`)
}

// busyLink has two validators send each other a message every 20 ms, in packets of 1,500 bytes.
func busyLink(t *testing.T, bytes int) (a, b *Mesh, watch *stopwatch) {
	if !*firewall {
		t.Skip("it needs -firewall")
	}
	if strings.Count(shell(t, "ip -o link"), "\n") > 1 {
		t.Fatal("this is not a network namespace of its own")
	}
	shell(t, "ip link set lo up mtu 1500 gso_max_segs 1")
	watch = new(stopwatch)
	a, b = onLoopback(t, watch)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			message := make([]byte, bytes)
			binary.BigEndian.PutUint64(message, uint64(time.Now().UnixNano()))
			a.Send(b.self, Order, message)
			b.Send(a.self, Order, message)
		}
	}()
	time.Sleep(time.Second)
	return a, b, watch
}

func TestKernelFlaps(t *testing.T) {
	_, _, watch := busyLink(t, 20<<10)
	random := rand.New(rand.NewPCG(1, 1))
	for range 12 {
		away := 200*time.Millisecond + time.Duration(random.Int64N(3800))*time.Millisecond
		dropPackets(t, "")
		time.Sleep(away)
		watch.take()
		shell(t, "nft delete table inet f")
		back := time.Now()
		time.Sleep(max(away, time.Second))
		sent, arrived := watch.take()
		fresh := slices.IndexFunc(sent, back.Before)
		if fresh < 0 {
			t.Fatalf("after %v away, the link has not come back", away)
		}
		t.Logf("after %v away, a new message arrived in %v, behind %d old ones", away, arrived[fresh].Sub(back).Round(1e6), fresh)
	}
}

func TestKernelLoss(t *testing.T) {
	for name, bytes := range map[string]int{"votes": 200, "blocks": 100 << 10} {
		t.Run(name, func(t *testing.T) {
			a, b, watch := busyLink(t, bytes)
			dropPackets(t, "numgen random mod 100 lt 10")
			defer shell(t, "nft delete table inet f")
			watch.take()
			time.Sleep(20 * time.Second)
			sent, arrived := watch.take()
			var took []time.Duration
			for i := range sent {
				took = append(took, arrived[i].Sub(sent[i]).Round(1e5))
			}
			slices.Sort(took)
			n := len(took)
			t.Logf("%d messages: p50 %v, p90 %v, p99 %v, slowest %v", n, took[n/2], took[n*9/10], took[n*99/100], took[n-1])
			if loss := a.Loss(b.self); loss < 0.03 || loss > 0.25 {
				t.Errorf("the loss is measured as %.3f", loss)
			} else {
				t.Logf("the loss is measured as %.3f", loss)
			}
		})
	}
}
