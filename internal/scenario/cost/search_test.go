//go:build unix

package cost

import (
	"cmp"
	"encoding/hex"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"harbourline.example/calltree/internal/protocol/limits"
)

var (
	searchFor = flag.Duration("for", 0, "how long each search runs")
	seed      = flag.Uint64("seed", 1, "the seed of each search")
	only      = flag.String("input", "", "try only this input, as a search has printed it")
)

const (
	// limit is how many times the standard mix's cost an input may take.
	limit = 20
	// The search keeps the costliest inputs, breeds from them for a round of trials, and then starts afresh.
	kept, roundTrials, randomTrials = 6, 150, 40
	mostGenes                       = 6
	quickTrials                     = 8
)

// gene is a few choices. What they mean is up to the target, and any values are valid.
type gene [8]byte

type input []gene

// count spreads a choice evenly over the powers of two from 1 to most.
func count(choice byte, most int) int {
	powers := 1
	for 1<<(powers-1) < most {
		powers++
	}
	return min(1<<(int(choice)*powers/256), most)
}

// often moves a choice towards the top of its range, for a count that matters only when it is large.
func often(choice byte) byte { return byte(math.Sqrt(256 * float64(choice))) }

func pick[T any](choice byte, from []T) T { return from[int(choice)%len(from)] }

// work is what something took, and what it was charged.
type work struct {
	cpu       time.Duration
	allocated uint64
	charged   int
}

func (w *work) add(other work) {
	w.cpu, w.allocated, w.charged = w.cpu+other.cpu, w.allocated+other.allocated, w.charged+other.charged
}

// measure runs on a locked thread, so that other programs on the machine do not count.
func measure(run func() (charged int)) work {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	began := threadTime()
	charged := run()
	cpu := threadTime() - began
	runtime.ReadMemStats(&after)
	return work{cpu, after.TotalAlloc - before.TotalAlloc, charged}
}

func threadTime() time.Duration {
	var now unix.Timespec
	check(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now))
	return time.Duration(now.Nano())
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// cost is work in multiples of what the standard mix takes for the same charge.
type cost struct {
	cpu, memory float64
	what        string
}

func (w work) against(standard work) cost {
	scale := float64(standard.charged) / float64(w.charged)
	cpu := scale * float64(w.cpu) / float64(standard.cpu)
	return cost{cpu: cpu, memory: scale * float64(w.allocated) / float64(standard.allocated)}
}

func (c cost) worst() float64 { return max(c.cpu, c.memory) }

func (c *cost) raise(to cost) { c.cpu, c.memory = max(c.cpu, to.cpu), max(c.memory, to.memory) }

func (c cost) String() string {
	return fmt.Sprintf("%.1f times the CPU and %.1f times the memory: %.600s", c.cpu, c.memory, c.what)
}

// target runs an input.
type target func(input) cost

// Holds has many trees that each do little, and State has a few that each do much.
var targets = map[string]target{
	"Arguments": arguments, "Starlark": starlark, "Messages": messages, "Handlers": handlers,
	"Holds": sequences(8192, 2), "State": sequences(64, limits.Operations/2-1),
}

func TestArguments(t *testing.T) { search(t, targets["Arguments"]) }
func TestStarlark(t *testing.T)  { search(t, targets["Starlark"]) }
func TestHolds(t *testing.T)     { search(t, targets["Holds"]) }
func TestState(t *testing.T)     { search(t, targets["State"]) }
func TestMessages(t *testing.T)  { search(t, targets["Messages"]) }
func TestHandlers(t *testing.T)  { search(t, targets["Handlers"]) }

// confirm takes the least of several runs, since a busy machine or the collector can only add to one. They run on one core,
// because each core has its own pools of interpreters and of scratch space for regular expressions, which it fills on first use.
func (run target) confirm(in input, c cost) cost {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for range 3 {
		runtime.GC()
		again := run(in)
		c.cpu, c.memory = min(c.cpu, again.cpu), min(c.memory, again.memory)
	}
	return c
}

type trial struct {
	input
	cost
}

func (in input) encoded() (text string) {
	for _, g := range in {
		text += hex.EncodeToString(g[:])
	}
	return text
}

func decodeInput(text string) (in input) {
	all, err := hex.DecodeString(text)
	check(err)
	for each := range slices.Chunk(all, len(gene{})) {
		in = append(in, gene(each))
	}
	return in
}

func randomGene(random *rand.Rand) (g gene) {
	for i := range g {
		g[i] = byte(random.Uint32())
	}
	return g
}

func randomInput(random *rand.Rand) (in input) {
	for range 1 + random.IntN(mostGenes) {
		g := randomGene(random)
		if len(in) > 0 && random.IntN(2) == 0 {
			g = akin(random, in[len(in)-1])
		}
		in = append(in, g)
	}
	return in
}

// akin returns a gene with its first few choices drawn again. Costly inputs often do two things to the same keys.
func akin(random *rand.Rand, g gene) gene {
	other := randomGene(random)
	copy(g[:3], other[:])
	return g
}

func mutate(random *rand.Rand, parent, mate input) input {
	in := slices.Clone(parent)
	for more := true; more; more = random.IntN(2) == 0 {
		at, choice := random.IntN(len(in)), random.IntN(len(gene{}))
		switch random.IntN(8) {
		case 0:
			in = slices.Insert(in, random.IntN(len(in)+1), randomGene(random))
		case 1:
			in = slices.Insert(in, random.IntN(len(in)+1), mate[random.IntN(len(mate))])
		case 2:
			if len(in) > 1 {
				in = slices.Delete(in, at, at+1)
			}
		case 3:
			in = slices.Insert(in, at+1, akin(random, in[at]))
		case 4:
			in[at][choice] = 255 - byte(random.IntN(32)) // A count is likeliest to matter when it is large.
		default:
			in[at][choice] = byte(random.Uint32())
		}
	}
	return in[:min(len(in), mostGenes)]
}

func search(t *testing.T, run target) {
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	random := rand.New(rand.NewPCG(*seed, 0))
	switch {
	case *only != "":
		in := decodeInput(*only)
		run(in) // A process's first empty block is slow, and all later blocks of its world would be let off as much.
		t.Log(run.confirm(in, run(in)))
	case *searchFor == 0:
		for range quickTrials {
			in := randomInput(random)
			if took := run(in); took.memory > limit {
				if took = run.confirm(in, took); took.memory > limit {
					t.Errorf("-input %s: %v", in.encoded(), took)
				}
			}
		}
	default:
		breed(t, random, run)
	}
}

// breed favours CPU and memory in alternate rounds, so that a hill of one does not hide a higher hill of the other.
func breed(t *testing.T, random *rand.Rand, run target) {
	var worst trial
	var best []trial
	trials, began := 0, time.Now()
	for ; time.Since(began) < *searchFor; trials++ {
		in := randomInput(random)
		if trials%roundTrials == 0 {
			best = nil
		} else if trials%roundTrials >= randomTrials {
			in = mutate(random, best[min(random.IntN(kept), random.IntN(kept))].input, best[random.IntN(kept)].input)
		}
		tried := trial{in, run(in)}
		if tried.worst() > worst.worst() {
			if tried.cost = run.confirm(in, tried.cost); tried.worst() > worst.worst() {
				worst = tried
			}
		}
		if worst.worst() > limit {
			t.Fatalf("too costly, after %d trials in %.0f s: -input %s takes %v",
				trials+1, time.Since(began).Seconds(), worst.encoded(), worst.cost)
		}
		best = append(best, tried)
		slices.SortFunc(best, func(a, b trial) int {
			if trials/roundTrials%2 == 0 {
				return cmp.Compare(b.cpu, a.cpu)
			}
			return cmp.Compare(b.memory, a.memory)
		})
		best = best[:min(len(best), kept)]
	}
	t.Logf("the costliest of %d trials: -input %s takes %v", trials, worst.encoded(), worst.cost)
}
