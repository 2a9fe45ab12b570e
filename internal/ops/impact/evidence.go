package impact

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"harbourline.example/calltree/wire"
)

// Validators answer at different heights, so their surveys cannot be expected to be equal. Each survey is therefore judged by
// itself, and the findings are compared. Whatever any of them shows is reported, so liars hide nothing while one honest
// validator answers. What no more of them show than may lie is reported as their word.

// Evidence is what could be learnt of the things that depend on a contract.
type Evidence struct {
	// Surveys are by the names of their validators, of whom Liars may lie.
	Surveys map[string]*wire.SurveyResponse
	Liars   int
	// NoRecords is set if none were asked for.
	NoRecords bool
	// Origin says where they come from.
	Origin string
	// Gaps says, for some topics, what they leave out and why.
	Gaps map[Topic]string
}

// claim is a finding, less its particulars. The text has a place for each of those.
type claim struct {
	verdict     Verdict
	topic       Topic
	thing, text string
}

// The places in a claim's text.
const (
	theCount = "\x00"
	theNames = "\x01"
)

// particulars are what one survey shows for a claim.
type particulars struct {
	count           int
	names, examples map[string]bool
}

// claims are all that one survey shows.
type claims map[claim]*particulars

func (all claims) add(c claim, count int, example string, names ...string) {
	p := all[c]
	if p == nil {
		p = &particulars{names: map[string]bool{}, examples: map[string]bool{}}
		all[c] = p
	}
	p.count += count
	if example != "" {
		p.examples[example] = true
	}
	for _, name := range names {
		p.names[name] = true
	}
}

// shownHearsay bounds the findings that one validator can add by itself.
const shownHearsay = 5

func (k *check) weigh(e Evidence) {
	for _, topic := range topics {
		if gap := e.Gaps[topic]; gap != "" {
			k.add(Unchecked, topic, "%s", gap)
		}
	}
	shown, rules := map[claim]map[string]*particulars{}, k.newReading()
	for validator, survey := range e.Surveys {
		found := claims{}
		k.judgeTimers(found, survey.Timers)
		k.judgeDrafts(found, survey.Drafts)
		k.judgeDelegates(found, survey.Delegates)
		if !e.NoRecords {
			rules.judge(found, survey)
		}
		for c, p := range found {
			if shown[c] == nil {
				shown[c] = map[string]*particulars{}
			}
			shown[c][validator] = p
		}
	}
	hearsay := map[string]int{}
	for _, c := range slices.SortedFunc(maps.Keys(shown), claim.compare) {
		f := c.finding(shown[c], e.Liars)
		if c.verdict == Checked {
			f.Text += ", " + e.Origin
		}
		witnesses := strings.Join(f.WordOf, ", ")
		if c.verdict == Checked && f.WordOf != nil && len(e.Surveys) > 2*e.Liars {
			continue
		}
		hearsay[witnesses]++
		if f.WordOf == nil || hearsay[witnesses] <= shownHearsay || len(e.Surveys) <= 2*e.Liars {
			k.Findings = append(k.Findings, f)
		} else if hearsay[witnesses] == shownHearsay+1 {
			k.Findings = append(k.Findings, Finding{Unchecked, Stored, "further findings, which are left out", f.WordOf})
		}
	}
}

func (c claim) compare(other claim) int {
	return cmp.Or(slices.Index(verdicts, c.verdict)-slices.Index(verdicts, other.verdict),
		cmp.Compare(c.text, other.text), cmp.Compare(c.thing, other.thing))
}

// finding has a count, names and examples that an honest validator bears out, if enough of them show the claim.
func (c claim) finding(shown map[string]*particulars, liars int) Finding {
	f := Finding{Verdict: c.verdict, Topic: c.topic}
	if len(shown) <= liars {
		f.WordOf, liars = slices.Sorted(maps.Keys(shown)), 0
	}
	var counts []int
	names, examples := map[string]int{}, map[string]int{}
	for _, p := range shown {
		counts = append(counts, p.count)
		for name := range p.names {
			names[name]++
		}
		for example := range p.examples {
			examples[example]++
		}
	}
	slices.Sort(counts)
	count := counts[len(counts)-1-liars]
	f.Text = strings.NewReplacer(
		theCount, counted(count, c.thing), theNames, cmp.Or(abridge(vouched(names, liars)), "some members")).Replace(c.text)
	if agreed := vouched(examples, liars); len(agreed) > 0 {
		// The keys of one kind sort together, so these are likely to be of different kinds.
		agreed = slices.Compact([]string{agreed[0], agreed[len(agreed)-1]})
		if count > len(agreed) {
			agreed = append(agreed, "…")
		}
		f.Text += fmt.Sprintf(" (%s)", strings.Join(agreed, ", "))
	}
	return f
}

func vouched(witnesses map[string]int, liars int) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(witnesses)), func(s string) bool { return witnesses[s] <= liars })
}
