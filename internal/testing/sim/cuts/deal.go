package cuts

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

const (
	contractName = "deal"
	submitter    = "alice"
)

// deal is one call, which its client sends until it has a final answer. Some clients send it again after that.
type deal struct {
	id       string
	parts    []*part
	attempt  uint32
	sendAt   int
	answered bool
	// guessed says that some ledger's operators have aborted an attempt of it.
	guessed bool
	// unheeding are the ledgers that guessed so although a participant had applied it, which they had expelled and so did not ask.
	unheeding []*node
	// certified says that its root has committed it in some block, which may have been lost.
	certified bool
	// slandered says that the faulty peer has shown its root a false commit of it.
	slandered bool
	// attested says that some ledger has named it as split on other grounds than the faulty peer's word.
	attested bool
	// uuid is empty unless the call has it as its id. It ends in the deal's number.
	uuid string
	// timer is nil if the call is the deal itself.
	timer *timer
}

// part is one segment of a deal. The first is the root's.
type part struct {
	name     string
	at       *node
	children []*part
	// parallel starts all its children before it waits for any, and hot takes a lock that other deals want.
	parallel, hot bool
}

// trace is what a part stores: a word that differs each time that it is run, and the words that its children answered with.
type trace struct {
	Word  string
	Heard []string
}

func (w *world) addDeal() {
	d := &deal{id: strconv.Itoa(len(w.deals)), attempt: 1}
	var grow func(depth int) *part
	grow = func(depth int) *part {
		p := &part{name: fmt.Sprintf("%s-%d", d.id, len(d.parts)), at: pick(w, w.nodes...), parallel: w.chance(50)}
		d.parts, p.hot = append(d.parts, p), w.chance(15) && !slices.ContainsFunc(d.parts, func(other *part) bool { return other.hot })
		for range pick(w, 0, 1, 1, 2, 3) * min(2-depth, 1) {
			p.children = append(p.children, grow(depth+1))
		}
		return p
	}
	grow(0)
	if w.Timers && w.chance(70) {
		d.timer = w.newTimer()
	}
	if w.Founding && d.timer == nil && len(w.deals)%2 == 0 {
		d.uuid = fmt.Sprintf("%08x-%04x-7000-8000-%012d", w.nowMs()>>16, w.nowMs()&0xffff, len(w.deals))
	}
	w.deals = append(w.deals, d)
}

// addSale adds a deal whose root calls the others side by side.
func (w *world) addSale(ledgers ...*node) {
	d := &deal{id: strconv.Itoa(len(w.deals)), attempt: 1}
	for place, n := range ledgers {
		d.parts = append(d.parts, &part{name: fmt.Sprintf("%s-%d", d.id, place), at: n, parallel: true})
	}
	d.parts[0].children, w.deals = d.parts[1:], append(w.deals, d)
}

func (p *part) method() string { return p.at.name + "/" + contractName + ".run" }
func (p *part) args() []byte   { return strconv.AppendQuote(nil, p.name) }

func (p *part) call(id string) *wire.Call {
	return &wire.Call{
		Method: p.method(), Args: p.args(), Signers: []string{submitter}, Id: id, ExpiresMs: testbed.StartMs + 3_600_000,
	}
}

func (p *part) runs(state map[string]string) string { return state[contractName+"/runs/"+p.name] }

func (w *world) deal(id string) *deal { return w.deals[must(strconv.Atoi(numberOf(id)))] }

// numberOf returns the number in a deal's UUIDv7, and any other id as it is.
func numberOf(id string) string {
	if _, dated := request.IDDate(id); dated {
		return strconv.Itoa(must(strconv.Atoi(id[strings.LastIndex(id, "-")+1:])))
	}
	return id
}

func (w *world) calls(n *node, r *replica) (calls [][]byte) {
	var deadlineMs uint32
	if w.Settlements && w.stormy() { // No guess is made before a lease has lapsed. A large deal may need longer than this.
		deadlineMs = 1500
	}
	for _, d := range w.deals {
		if root := d.parts[0]; root.at == n && (!d.answered && w.tick >= d.sendAt || d.answered && w.chance(1)) {
			d.attempt, d.sendAt = d.attempt+1, w.tick+20
			call := root.call(cmp.Or(d.uuid, d.id))
			call.DeadlineMs = deadlineMs
			calls = append(calls, w.sign(r, call, d.attempt))
			w.steal(n, r, call)
		}
	}
	return calls
}

// hear is the clients, who also hear blocks that are then lost.
func (w *world) hear(r *replica, result *ledger.Result) {
	for _, leaf := range result.Leaves {
		o := leaf.GetOutcome()
		if strings.HasPrefix(o.GetId(), temporary) {
			continue
		}
		ofTimer := w.hearOfTimer(r, leaf.Leaf)
		if o == nil {
			continue
		}
		w.judgeDenial(r, o)
		if id := w.dealOf(o.Id); id != "" && o.Status == wire.Status_STATUS_COMMITTED && o.StartedMs != 0 {
			w.deal(id).certified = true
		}
		mayYetRun := o.Status == wire.Status_STATUS_TOO_OLD && (!w.Founding || !request.Over(o))
		if !ofTimer && o.Status != wire.Status_STATUS_REFUSED && !mayYetRun {
			w.deal(o.Id).answered = true
		}
		w.judgeReplay(o)
	}
}

// hasLapsed reports whether a run of a deal that began at some time is to be rejected before it calls anyone.
func (w *world) hasLapsed(deal int, startedMs int64) bool {
	cutMs := w.deals[deal].parts[0].at.firstCutMs
	return w.Lapses && deal%3 == 0 && cutMs != 0 && startedMs > cutMs
}

type program struct{ *world }

func (p program) Method(name string) contract.Handler {
	if name != "run" {
		return nil
	}
	return p
}

func (program) MayRead(_, _ string) bool  { return true }
func (program) Allows(contract.Host) bool { return true }

func (p program) Run(host contract.Host, args []byte) []byte {
	var deal, place int
	must(fmt.Sscanf(string(args), `"%d-%d"`, &deal, &place))
	own := p.deals[deal].parts[place]
	timed := place == 0 && p.deals[deal].timer != nil
	if timed && !p.deals[deal].runTimer(host, args) {
		return []byte("{}")
	}
	if firing, _ := host.(contract.Scheduler).Firing(); place == 0 && firing.Rejection == "" && p.hasLapsed(deal, host.TimeMs()) {
		host.Reject(contract.NotFound, "its offer has gone")
	}
	if own.hot {
		host.Put("hot", args)
	}
	host.Open("runs/" + own.name)
	host.Add("runs/"+own.name, 1)
	if p.Ports && (deal+place)%2 == 0 {
		host.(contract.Asker).Ask(fmt.Appendf(nil, "%s %s %s", own.name, host.Signers()[0], host.ID()))
	}
	if p.Logs {
		appendRun(host, deal)
	}
	var t trace
	hear := func(child int) { t.Heard = append(t.Heard, must(strconv.Unquote(string(host.Wait(child))))) }
	for i, child := range own.children {
		host.Start(child.method(), child.args())
		if !own.parallel {
			hear(i)
		}
	}
	for i := len(t.Heard); i < len(own.children); i++ {
		hear(i)
	}
	if timed {
		p.deals[deal].rejectIfDefaults(host)
	}
	t.Word = fmt.Sprintf("%s at tick %d", own.name, p.tick)
	host.Put("trace/"+own.name, must(json.Marshal(t)))
	return strconv.AppendQuote(nil, t.Word)
}
