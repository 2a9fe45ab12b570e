package workload

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"harbourline.example/calltree/internal/ops/jsonl"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/fault"
)

// MaxMs is the latest time, and the longest patience, that a workload may give: a day.
const MaxMs = 24 * 3600_000

// opening is one of the lines that come before the timed ones.
type opening struct {
	Genesis *Genesis `json:"genesis,omitzero"`
	Set     string   `json:"set,omitzero"`
	Value   *int64   `json:"value,omitzero"`
	Trouble *Trouble `json:"trouble,omitzero"`
}

type anyLine struct {
	opening
	Line
}

func (l *anyLine) timed() bool { return l.opening == opening{} }

// Read checks a whole workload file, and names the first bad line. The workload takes its lines from again, which must
// have the same bytes by then.
func Read(name string, file io.Reader, again io.ReaderAt) (*Workload, error) {
	c := checker{Workload: &Workload{Repeated: map[string]bool{}}, seed: maphash.MakeSeed(), asked: map[uint64]uint64{}}
	for reader := jsonl.NewReader(name, file, json.RejectUnknownMembers(true)); ; {
		line := &anyLine{Line: Line{AtMs: math.NaN()}}
		err := reader.Read(line)
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, err
		}
		if err := c.check(line); err != nil {
			return nil, reader.Blame(err)
		}
	}
	if c.ledgers == nil {
		return nil, fmt.Errorf("%s is empty: a workload begins with a genesis line", name)
	}
	c.Lines = func(yield func(*Line, error) bool) {
		timedLines(jsonl.NewReader(name, io.NewSectionReader(again, 0, math.MaxInt64)), yield)
	}
	return c.Workload, nil
}

func timedLines(reader *jsonl.Reader, yield func(*Line, error) bool) {
	for {
		line := new(anyLine)
		switch err := reader.Read(line); {
		case errors.Is(err, io.EOF):
			return
		case err != nil:
			yield(nil, err)
			return
		case line.timed() && !yield(&line.Line, nil):
			return
		}
	}
}

type checker struct {
	*Workload
	ledgers []string
	started bool // a timed line has been read
	seed    maphash.Seed
	asked   map[uint64]uint64 // a hash of what each id asks for, by the id's hash
}

func (c *checker) check(line *anyLine) error {
	switch {
	case count(line.Genesis != nil, line.Set != "" || line.Value != nil, line.Trouble != nil,
		line.Call != "", line.Read != "", line.Kind != "") != 1:
		return errors.New(`a line has exactly one of "genesis", "set", "trouble", "call", "read" and "fault"`)
	case (line.Genesis != nil) != (c.ledgers == nil):
		return errors.New("the first line, and no other, must be the genesis")
	case line.Genesis != nil:
		if err := line.Genesis.Check(); err != nil {
			return err
		}
		c.Genesis, c.ledgers = *line.Genesis, line.Genesis.Ledgers()
		c.Genesis.Balances = map[string]int64{}
		return nil
	case line.Trouble != nil && c.Trouble != nil:
		return errors.New("a workload has at most one trouble line")
	case line.Trouble != nil:
		c.Trouble = line.Trouble
		return c.Trouble.check()
	case !line.timed():
		return c.checkSet(line.Set, line.Value)
	case math.IsNaN(line.AtMs):
		return errors.New(`"at_ms" is missing`)
	case c.started && line.AtMs < c.EndMs:
		return fmt.Errorf("at_ms is %v, which is before the previous line's %v", line.AtMs, c.EndMs)
	}
	c.started = true
	c.note(&line.Line)
	return cmp.Or(within("at_ms", line.AtMs, 0, MaxMs), c.checkTimed(&line.Line))
}

func count(conditions ...bool) (n int) {
	for _, holds := range conditions {
		if holds {
			n++
		}
	}
	return n
}

func (c *checker) checkSet(key string, value *int64) error {
	if c.started {
		return errors.New("a set line must come before the timed lines")
	}
	if _, ok := c.Genesis.Value(key).(int64); !ok {
		return fmt.Errorf("%q is not a balance at genesis", key)
	}
	if value == nil {
		return errors.New(`"value" is missing`)
	}
	c.Genesis.Balances[key] = *value
	return within("value", *value, 0, math.MaxInt64)
}

func (c *checker) checkTimed(line *Line) error {
	switch {
	case line.Kind != "":
		return cmp.Or(line.Check(c.ledgers), checkOutage(c.Faults))
	case line.Fault != fault.Fault{}:
		return errors.New("only a fault line may have a fault's fields")
	case !request.ValidName(line.ID):
		return fmt.Errorf("id %q is not 1 to %d letters, digits, - or _", line.ID, limits.NameBytes)
	case line.Read != "":
		return cmp.Or(c.checkRead(line.Read), c.checkID(line))
	}
	return cmp.Or(checkCall(line), c.checkID(line))
}

func (c *checker) checkRead(key string) error {
	ledger, rest, _ := strings.Cut(key, "/")
	if !slices.Contains(c.ledgers, ledger) {
		return fmt.Errorf("%q is not a key, ledger/contract/rest, on one of the ledgers", key)
	}
	return request.CheckKey(rest)
}

// checkCall leaves the method and the arguments alone: a wrong one is a call that the network must reject.
func checkCall(line *Line) error {
	for _, signer := range line.Signers {
		if !slices.Contains(Members, signer) {
			return fmt.Errorf("signer %q is not a member", signer)
		}
	}
	if line.Args == nil {
		return errors.New(`"args" is missing`)
	}
	return cmp.Or(
		within("the number of signers", len(line.Signers), 1, limits.Signers),
		within("the size of args", len(line.Args), 1, limits.ArgsBytes),
		within("deadline_ms", *cmp.Or(line.DeadlineMs, new(1.0)), 1, limits.DeadlineMs),
		within("patience_ms", *cmp.Or(line.PatienceMs, new(0.0)), 0, MaxMs),
	)
}

func (c *checker) checkID(line *Line) error {
	id := maphash.String(c.seed, line.ID)
	asks := maphash.String(c.seed, line.Read+"\n"+line.Call+"\n"+strings.Join(line.Signers, " ")+"\n"+Canonical(line.Args))
	earlier, seen := c.asked[id]
	switch {
	case !seen:
		c.asked[id] = asks
	case earlier != asks:
		return fmt.Errorf("an earlier line uses id %q for something else", line.ID)
	default:
		c.Repeated[line.ID] = true
	}
	return nil
}
