package cli_test

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
)

const announcer = `
def announce(ctx, text):
    ctx.emit("said", {"text": text})
method(announce, takes = {"text": str}, any_member = True)
`

// survivors is a ledger that keeps as little as it may, and is left with five validators again and again.
type survivors struct {
	*consortium
	random *rand.Rand
	calls  int
}

// shuffled returns the seats in a random order.
func (s *survivors) shuffled() []string {
	names := seats("east")
	s.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

func (s *survivors) leader() string {
	for {
		var east struct{ Leader string }
		if s.auditor.try("health --json").lineWith(`"ledger":"east"`).decode(&east); east.Leader != "" {
			return east.Leader
		}
	}
}

// commits demands a commit within a time that does not depend on the ledger's past.
func (s *survivors) commits() {
	s.Helper()
	s.alice.run(`call east/s.announce {"text":""} --as alice --timeout 40s`)
}

// outgrowTheRetention adds history and blocks that do not compress, and waits for so many checkpoints to be written.
func (s *survivors) outgrowTheRetention(checkpoints int) {
	var lines strings.Builder
	noise := make([]byte, 30_000)
	for range 100 {
		s.calls++
		_, _ = rand.NewChaCha8([32]byte{byte(s.calls), byte(s.calls >> 8)}).Read(noise)
		fmt.Fprintf(&lines, `{"id":"%d","args":{"text":%q}}`+"\n", s.calls, base64.StdEncoding.EncodeToString(noise))
	}
	file := write(s.T, s.path("calls.jsonl"), lines.String())
	s.alice.run("batch %s --method east/s.announce --rows 100 --name east/alice/to-%d", file, s.calls)
	time.Sleep(time.Duration(checkpoints)*limits.CheckpointEveryMs*time.Millisecond + 3*time.Second)
	s.commits()
}

func TestAnyFiveValidatorProcessesMakeProgress(t *testing.T) {
	for _, engine := range []string{"simplex", "comet"} {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			s := &survivors{consortium: found(t, engine), random: rand.New(rand.NewPCG(1, 0))}
			for _, name := range seats("east") {
				settings := s.path(name, "validator.toml")
				write(t, settings, regexp.MustCompile(`(archive|block_log)_mib = \d+`).ReplaceAllString(read(t, settings), "${1}_mib = 1"))
			}
			s.start(seats("east")...)
			s.auditor.awaitHealth()
			s.govern("contract east s --source %s", write(t, s.path("s.star"), announcer))

			t.Log("after many terms, five crash, and the leader is one of two that stay down")
			for range 16 {
				leader := s.leader()
				s.running[leader].stop(syscall.SIGTERM)
				s.commits()
				s.start(leader)
				s.auditor.awaitHealth()
			}
			leader := s.leader()
			others := slices.DeleteFunc(s.shuffled(), func(name string) bool { return name == leader })
			s.kill(append(others[:4:4], leader)...)
			s.start(others[:3]...)
			s.commits()
			s.start(others[3], leader)
			s.auditor.awaitHealth()

			t.Log("all crash, and two of those that return are a checkpoint behind")
			names := s.shuffled()
			s.kill(names[:2]...)
			s.outgrowTheRetention(1)
			s.kill(names[2:]...)
			s.start(names[:5]...)
			s.commits()
			s.start(names[5:]...)
			s.auditor.awaitHealth()

			t.Log("one returns after the logs have been pruned, and two have rebuilt their states")
			names = s.shuffled()
			s.kill(names[0])
			s.outgrowTheRetention(1)
			s.outgrowTheRetention(4)
			for _, name := range names[1:3] {
				s.kill(name)
				must(t, os.RemoveAll(s.path(name, "data", "state")))
				s.start(name)
				s.auditor.await("6/7", "health")
			}
			s.kill(names[5:]...)
			s.start(names[0])
			s.commits()
		})
	}
}
