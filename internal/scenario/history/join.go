package history

import (
	"cmp"
	"errors"
	"io"
	"iter"
	"math"
	"slices"

	"harbourline.example/calltree/internal/ops/jsonl"
	"harbourline.example/calltree/internal/scenario/workload"
)

// Pair is a call or a read of a workload, with its answer.
type Pair struct {
	// Asked is nil for a fault, a sample of holds, and an answer that nothing asked for.
	Asked *workload.Line
	// Answer is nil if there was none.
	Answer *Line
}

// Join merges the histories of one run's drivers, and visits each call and read in the workload's order.
//
// A history may be in any order. Join holds only what lies between the oldest unanswered line and the newest answered
// one, which for a history in the order of its answers is as much as was once in flight.
func Join(w *workload.Workload, histories []*jsonl.Reader, visit func(Pair)) error {
	next, stop := iter.Pull2(ahead(w.Lines))
	defer stop()
	j := &joiner{next: next, visit: visit, unanswered: map[string][]*Pair{}, askedUntil: math.Inf(-1)}
	for line, err := range ahead(merge(histories)) {
		if err == nil {
			err = j.take(line)
		}
		if err != nil {
			return err
		}
	}
	if err := j.askThrough(math.MaxFloat64); err != nil {
		return err
	}
	for _, pair := range j.queue {
		visit(*pair)
	}
	return nil
}

type joiner struct {
	next       func() (*workload.Line, error, bool)
	visit      func(Pair)
	askedUntil float64
	queue      []*Pair
	unanswered map[string][]*Pair
}

func (j *joiner) askThrough(ms float64) error {
	for j.askedUntil <= ms {
		line, err, ok := j.next()
		if !ok || err != nil {
			j.askedUntil = math.Inf(1)
			return err
		}
		j.askedUntil = line.AtMs
		if line.Kind == "" {
			pair := &Pair{Asked: line}
			j.queue = append(j.queue, pair)
			j.unanswered[line.ID] = append(j.unanswered[line.ID], pair)
		}
	}
	return nil
}

func (j *joiner) take(line *Line) error {
	if line.ID == "" { // A fault may come long before its time, in a history of its own.
		j.visit(Pair{Answer: line})
		return nil
	}
	if err := j.askThrough(line.AtMs + RoundingMs); err != nil {
		return err
	}
	pair := j.claim(line)
	if pair == nil {
		j.visit(Pair{Answer: line})
		return nil
	}
	for pair.Answer = line; len(j.queue) > 0 && j.queue[0].Answer != nil; j.queue = j.queue[1:] {
		j.visit(*j.queue[0])
		j.queue[0] = nil
	}
	return nil
}

// claim finds the unanswered line that has this answer's id and time.
func (j *joiner) claim(answer *Line) *Pair {
	candidates := j.unanswered[answer.ID]
	if len(candidates) == 0 {
		return nil
	}
	distance := func(pair *Pair) float64 { return math.Abs(pair.Asked.AtMs - answer.AtMs) }
	nearest := slices.MinFunc(candidates, func(a, b *Pair) int { return cmp.Compare(distance(a), distance(b)) })
	switch {
	case distance(nearest) > RoundingMs:
		return nil
	case len(candidates) == 1:
		delete(j.unanswered, answer.ID)
	default:
		j.unanswered[answer.ID] = slices.DeleteFunc(candidates, func(pair *Pair) bool { return pair == nearest })
	}
	return nearest
}

// merge yields every line of the histories, always reading from the one that is furthest behind.
func merge(histories []*jsonl.Reader) iter.Seq2[*Line, error] {
	return func(yield func(*Line, error) bool) {
		open, reachedMs := slices.Clone(histories), make([]float64, len(histories))
		for len(open) > 0 {
			behind, line := slices.Index(reachedMs, slices.Min(reachedMs)), new(Line)
			err := open[behind].Read(line)
			if errors.Is(err, io.EOF) {
				open, reachedMs = slices.Delete(open, behind, behind+1), slices.Delete(reachedMs, behind, behind+1)
				continue
			}
			reachedMs[behind] = line.AtMs
			if !yield(line, err) {
				return
			}
		}
	}
}
