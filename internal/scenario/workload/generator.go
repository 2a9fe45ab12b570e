package workload

import (
	"container/heap"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/google/uuid"

	"harbourline.example/calltree/internal/testing/fault"
)

// generator makes a mix's lines in order of time, by running scheduled steps that emit lines and schedule more steps.
type generator struct {
	Mix
	random *rand.Rand
	// idRandom is apart from random, so that the kind of ids changes nothing else.
	idRandom *rand.Rand
	nowMs    float64
	endMs    float64
	steps    steps
	queued   int // steps scheduled so far
	lines    int // calls and reads so far
	emit     func(*Line)

	regions   []*region
	accounts  zipf
	countries zipf
	insurers  zipf
	payer     func() int       // draws a deal's buyer or payer
	balances  map[string]int64 // those with another first value
	trouble   *Trouble
}

func newGenerator(m Mix) *generator {
	random := rand.New(rand.NewPCG(m.Seed, 0))
	g := &generator{
		Mix: m, random: random, endMs: m.Duration.Seconds() * 1000, balances: map[string]int64{},
		idRandom:  rand.New(rand.NewPCG(m.Seed, 1)),
		accounts:  newZipf(random, m.Accounts, m.Skew),
		countries: newZipf(random, len(Countries), m.Skew),
		insurers:  newZipf(random, len(Insurers), m.Skew),
	}
	g.payer = g.accounts.draw
	for r := range Region(m.Regions) {
		g.regions = append(g.regions, &region{Region: r})
	}
	return g
}

func (g *generator) run(yield func(*Line) bool) {
	wanted := true
	g.emit = func(line *Line) {
		line.AtMs = math.Round(g.nowMs*1000) / 1000
		wanted = wanted && yield(line)
	}
	g.place()
	if g.script != nil {
		g.script(g)
	}
	g.standardTraffic()
	for wanted && len(g.steps) > 0 {
		next := heap.Pop(&g.steps).(*step)
		g.nowMs = next.atMs
		next.do()
	}
}

// at schedules a step, unless the workload is over by then. Steps for one moment run in the order of scheduling.
func (g *generator) at(ms float64, do func()) {
	if ms <= g.endMs {
		g.queued++
		heap.Push(&g.steps, &step{atMs: ms, order: g.queued, do: do})
	}
}

// repeat runs a step again and again from one moment until another, with gaps that it asks for each time.
func (g *generator) repeat(fromMs, untilMs float64, gapMs func() float64, do func()) {
	dueMs := fromMs
	var again func()
	step := func() { do(); again() }
	again = func() {
		dueMs += gapMs()
		if dueMs < untilMs {
			g.at(dueMs, step)
		}
	}
	again()
}

func (g *generator) every(ms float64, do func()) {
	g.repeat(0, g.endMs, func() float64 { return ms }, do)
}

func (g *generator) poisson(perSecond float64, do func()) {
	g.repeat(0, g.endMs, g.poissonGaps(perSecond), do)
}

func (g *generator) poissonGaps(perSecond float64) func() float64 {
	return func() float64 { return g.random.ExpFloat64() * 1000 / perSecond }
}

func (g *generator) chance(probability float64) bool { return g.random.Float64() < probability }

func (g *generator) between(low, high float64) float64 { return low + g.random.Float64()*(high-low) }

func pick[T any](g *generator, choices []T) T { return choices[g.random.IntN(len(choices))] }

func (g *generator) newID(prefix string) string {
	g.lines++
	return prefix + strconv.Itoa(g.lines)
}

func (g *generator) newCallID() string {
	id := g.newID("d")
	if g.idRandom.Float64() >= g.UUIDs {
		return id
	}
	const version, variant = 7 << 12, 2 << 62
	var dated uuid.UUID
	binary.BigEndian.PutUint64(dated[:], uint64(g.UUIDsFromMs+int64(g.nowMs))<<16|version)
	binary.BigEndian.PutUint64(dated[8:], variant|g.idRandom.Uint64()>>2)
	return dated.String()
}

// call emits a call, signed by these members, and returns its id.
func (g *generator) call(method string, args object, signers ...string) string {
	line := &Line{ID: g.newCallID(), Call: method, Signers: slices.Compact(signers), Args: args.close()}
	if g.Deadline != DefaultDeadline {
		line.DeadlineMs = new(float64(g.Deadline / time.Millisecond))
	}
	if g.Patience != DefaultPatience {
		line.PatienceMs = new(float64(g.Patience / time.Millisecond))
	}
	g.emit(line)
	return line.ID
}

func (g *generator) read(key string) { g.emit(&Line{ID: g.newID("r"), Read: key}) }

func (g *generator) fault(ms float64, f fault.Fault) {
	g.at(ms, func() { g.emit(&Line{Fault: f}) })
}

// object is a JSON object being written. Its names and strings need no escapes.
type object []byte

func newObject() object { return append(make(object, 0, 160), '{') }

func (o object) name(name string) object {
	if len(o) > 1 {
		o = append(o, ',')
	}
	return append(append(append(o, '"'), name...), `":`...)
}

// text adds a string, unless it is empty.
func (o object) text(name, value string) object {
	if value == "" {
		return o
	}
	return append(append(append(o.name(name), '"'), value...), '"')
}

func (o object) number(name string, value int64) object {
	return strconv.AppendInt(o.name(name), value, 10)
}

func (o object) flag(name string, value bool) object { return strconv.AppendBool(o.name(name), value) }

func (o object) close() []byte { return append(o, '}') }

type step struct {
	atMs  float64
	order int
	do    func()
}

// steps is a heap with the earliest on top.
type steps []*step

func (s steps) Len() int      { return len(s) }
func (s steps) Swap(i, j int) { s[i], s[j] = s[j], s[i] }
func (s steps) Less(i, j int) bool {
	return s[i].atMs < s[j].atMs || s[i].atMs == s[j].atMs && s[i].order < s[j].order
}
func (s *steps) Push(x any) { *s = append(*s, x.(*step)) }
func (s *steps) Pop() any {
	last := (*s)[len(*s)-1]
	*s = (*s)[:len(*s)-1]
	return last
}

// zipf draws numbers below a bound, ranked in a shuffled order. The standard library's cannot have an exponent of 1.
type zipf struct {
	random     *rand.Rand
	ranked     []int
	cumulative []float64
}

func newZipf(random *rand.Rand, bound int, exponent float64) zipf {
	z := zipf{random: random, ranked: random.Perm(bound), cumulative: make([]float64, bound)}
	total := 0.0
	for rank := range bound {
		total += math.Pow(float64(rank+1), -exponent)
		z.cumulative[rank] = total
	}
	return z
}

func (z zipf) draw() int {
	rank, _ := slices.BinarySearch(z.cumulative, z.random.Float64()*z.cumulative[len(z.cumulative)-1])
	return z.ranked[rank]
}

func (z zipf) drawExcept(taken ...int) int {
	for {
		if number := z.draw(); !slices.Contains(taken, number) {
			return number
		}
	}
}
