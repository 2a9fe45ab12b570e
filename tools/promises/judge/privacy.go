package judge

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/tools/promises/record"
	"harbourline.example/calltree/wire"
)

const leastSaltBytes = 16

var institution = regexp.MustCompile(`inst\d\d`)

func (j *judge) checkPrivacy() {
	signed := func(entry record.Entry) bool {
		return slices.Contains(entry.Outcome.GetSigners(), j.Member) || slices.Contains(entry.Event.GetSigners(), j.Member)
	}
	owed := slices.Concat(j.paymentsToMember(), j.marksForMember())
	for _, entry := range j.Served {
		if !signed(entry) && indexOf(owed, entry.Event) < 0 {
			j.fail(record.Private, "%s was sent %q", j.Member, entry.Receipt.GetProof().GetLeaf())
		}
	}
	j.checkSalts()
	for _, entry := range j.History {
		j.checkDiscretion(entry.Outcome)
	}
	missing := 0
	for _, entry := range j.History {
		if signed(entry) {
			missing++
		}
	}
	for _, entry := range j.MemberHistory {
		if n := indexOf(owed, entry.Event); n >= 0 {
			owed = slices.Delete(owed, n, n+1)
		} else if signed(entry) {
			missing--
		} else {
			j.fail(record.Private, "%s was shown %v%v", j.Member, entry.Outcome, entry.Event)
		}
	}
	missing += len(owed)
	if missing != 0 {
		j.fail(record.Durable, "%s was shown %d fewer of its entries than the auditor", j.Member, missing)
	}
	for _, status := range j.Statuses {
		if status.Signed && status.Status != wire.Status_STATUS_COMMITTED {
			j.fail(record.Durable, "%s had committed, and is now %v", status.Call, status.Status)
		}
		if !status.Signed && status.Status != wire.Status_STATUS_UNKNOWN {
			j.fail(record.Private, "a stranger learnt that %s is %v", status.Call, status.Status)
		}
	}
}

func indexOf(events []*wire.Event, event *wire.Event) int {
	return slices.IndexFunc(events, func(e *wire.Event) bool { return e.Id == event.GetId() && proto.Equal(e, event) })
}

// marksForMember returns the probe's events that name the member, in commits that it did not sign.
func (j *judge) marksForMember() (owed []*wire.Event) {
	for _, c := range j.commits {
		for data, named := range c.Plan.Parties {
			if slices.Contains(named, j.Member) && !slices.Contains(c.Signers, j.Member) {
				owed = append(owed, &wire.Event{
					Root: ledgerOf(c.Method), Signers: c.Signers[:1], Id: c.ID, Contract: "probe", Name: record.EventName, Data: []byte(data),
					Parties: slices.DeleteFunc(slices.Clone(named), func(name string) bool { return slices.Contains(c.Signers, name) }),
				})
			}
		}
	}
	return owed
}

// paymentsToMember returns the events that the member is owed although it did not sign, as it should be shown them.
func (j *judge) paymentsToMember() (owed []*wire.Event) {
	for _, entry := range j.History {
		var paid struct{ Payee string }
		if e := entry.Event; e.GetName() == "paid" && json.Unmarshal(e.Data, &paid) == nil &&
			strings.HasPrefix(paid.Payee, j.Member+":") && !slices.Contains(e.Signers, j.Member) {
			shown := proto.CloneOf(e)
			shown.Signers, shown.Parties = shown.Signers[:1], []string{j.Member}
			owed = append(owed, shown)
		}
	}
	return owed
}

// checkSalts checks that nobody can guess a leaf from the hash that a neighbour's proof shows.
func (j *judge) checkSalts() {
	used := map[string]bool{}
	for _, entry := range j.History {
		salt := string(entry.Receipt.GetProof().GetSalt())
		if len(salt) < leastSaltBytes || used[salt] {
			j.fail(record.Private, "the salt %x is short, or is used twice", salt)
		}
		used[salt] = true
	}
}

// checkDiscretion checks that a refusal does not name its rival, and that a dry run shows no key that is kept from it.
func (j *judge) checkDiscretion(outcome *wire.Outcome) {
	for _, name := range institution.FindAllString(outcome.GetFault().GetReason(), -1) {
		if outcome.Status == wire.Status_STATUS_REFUSED && !slices.Contains(outcome.Signers, name) {
			j.fail(record.Private, "%v were told of %s: %s", outcome.Signers, name, outcome.Fault.Reason)
		}
	}
	var trace wire.Trace
	if err := proto.Unmarshal(outcome.GetTrace(), &trace); err != nil {
		j.fail(record.Grounded, "the trace of %v: %v", outcome, err)
	}
	for _, span := range trace.Spans {
		for _, hold := range span.Holds {
			if slices.ContainsFunc(outcome.Signers, func(signer string) bool { return keptFrom(signer, hold.Key) }) {
				j.fail(record.Private, "%v were shown a hold on %s", outcome.Signers, hold.Key)
			}
		}
	}
}

// keptFrom follows probe.star's may_read, and the scenario's rules for the keys that the load touches.
func keptFrom(member, key string) bool {
	if member == record.Auditor {
		return false
	}
	if owner := institution.FindString(key); owner != "" {
		return owner != member
	}
	return slices.ContainsFunc([]string{record.MarkPrefix, "duty/", "declaration/", "position/"}, func(part string) bool {
		return strings.Contains(key, part)
	})
}
