package impact

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/wire"
)

const (
	// readingSteps is the work that one survey's records may cause. It takes about a second.
	readingSteps = 100_000_000
	// questionSteps is charged for each question besides what the rule reports, which in Go is nothing.
	questionSteps = 20
)

// reading asks both versions who may read some records.
type reading struct {
	prefix    string
	old, next contract.Judge
	// members leaves out the auditors, who read everything.
	members []string
	// judged has every record so far, since honest validators give nearly the same.
	judged map[record]*judgement
}

type record struct {
	key, json string
	balance   bool
}

// judgement has the members of whom each claim holds for one record.
type judgement struct {
	members map[claim][]string
	steps   int
}

func (k *check) newReading() *reading {
	r := &reading{
		prefix: k.Contract + "/", old: contract.JudgeOf(k.old.Program), next: contract.JudgeOf(k.next.Program),
		judged: map[record]*judgement{},
	}
	for _, member := range k.charter.Members {
		if !member.Auditor {
			r.members = append(r.members, member.Name)
		}
	}
	return r
}

func (r *reading) judge(found claims, survey *wire.SurveyResponse) {
	// If the steps run out, what has been judged should still be from all over the keys.
	shuffled := slices.SortedFunc(slices.Values(survey.Records), func(a, b *wire.StateEntry) int {
		return cmp.Compare(crc32.ChecksumIEEE([]byte(a.Key)), crc32.ChecksumIEEE([]byte(b.Key)))
	})
	steps, done := 0, 0
	for ; done < len(shuffled) && steps < readingSteps; done++ {
		entry := shuffled[done]
		asked := record{strings.TrimPrefix(entry.Key, r.prefix), string(entry.Json), entry.Balance}
		if r.judged[asked] == nil {
			r.judged[asked] = r.judgeRecord(asked)
		}
		steps += r.judged[asked].steps
		for c, members := range r.judged[asked].members {
			found.add(c, 1, fmt.Sprintf("%.200s for %s", asked.key, members[0]), members...)
		}
	}
	if survey.MoreRecords || done < len(shuffled) {
		found.add(claim{Unchecked, Readers, "record", "all but a sample of " + theCount}, done, "")
	}
	found.add(claim{Checked, Readers, "record", theCount + " for each of " + counted(len(r.members), "member")}, done, "")
}

func (r *reading) judgeRecord(asked record) *judgement {
	j, json := &judgement{members: map[claim][]string{}}, []byte(asked.json)
	value := func() []byte {
		j.steps += len(json) / 8
		return json
	}
	for _, member := range r.members {
		r.compare(j, member, "record", "read", func(rules contract.Judge) (bool, int, error) {
			return rules.JudgeRead(member, asked.key, value)
		})
		if asked.balance {
			r.compare(j, member, "balance", "see the statements of", func(rules contract.Judge) (bool, int, error) {
				return rules.JudgeStatement(member, asked.key)
			})
		}
	}
	return j
}

func (r *reading) compare(j *judgement, member, thing, verb string, question func(contract.Judge) (bool, int, error)) {
	before := ask(func() (bool, int, error) { return question(r.old) })
	after := ask(func() (bool, int, error) { return question(r.next) })
	j.steps += 2*questionSteps + before.steps + after.steps
	c := claim{Breaks, Readers, thing, ""}
	switch {
	case after.failure != "" && before.failure == "":
		c.text = fmt.Sprintf("the rule would fail if %s asked to %s %s: %s", theNames, verb, theCount, after.failure)
	case before.allowed && !after.allowed:
		c.text = theNames + " could no longer " + verb + " " + theCount
	case after.allowed && !before.allowed:
		c.verdict, c.text = Opens, theNames+" could newly "+verb+" "+theCount
	default:
		return
	}
	j.members[c] = append(j.members[c], member)
}
