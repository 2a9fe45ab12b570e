package drive

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"harbourline.example/calltree/tools/promises/record"
)

// distant puts the seats at four sites, where ledgers open several slots, and then plays some episodes in a drawn order.
// The validators are first restarted with different numbers of threads.
func (a *author) distant(episodes ...[]beat) []beat {
	return slices.Concat([]beat{
		a.beat(0, each("kill %s all", ledgers...)...), a.beat(0, each("threads %s", ledgers...)...),
		a.beat(0, each("recover %s", ledgers...)...), a.beat(4*time.Second, "sites four-sites"),
	}, slices.Concat(shuffled(a, episodes...)...), []beat{a.beat(0, "delay 0")})
}

// mend leaves time for slots to open again.
func (a *author) mend() beat {
	return a.beat(3*time.Second, append(each("recover %s", ledgers...), "heal")...)
}

// far plays some beats with a round trip of four of the longest gaps between blocks, so that even a crowded machine opens slots.
func (a *author) far(beats ...beat) []beat {
	apart := []beat{a.beat(4*time.Second, "delay 140")}
	return slices.Concat(apart, beats, []beat{a.mend(), a.beat(time.Second, "sites four-sites")})
}

// sites has crashes, outages and handovers between distant validators.
func (a *author) sites() []beat {
	const lasts = 2 * time.Second
	l := shuffled(a, ledgers...)
	everywhere := func(rest time.Duration, format string) beat { return a.beat(rest, each(format, ledgers...)...) }
	return a.distant(
		a.far(everywhere(0, "kill %s all"), a.mend(), a.mend(),
			everywhere(lasts, "pause %s leader"), a.mend(), everywhere(0, "kill %s leader")),
		[]beat{a.beat(2*lasts, "outage london"), a.mend()},
		[]beat{a.beat(lasts, "outage frankfurt"), everywhere(0, "kill %s all"), everywhere(lasts, "recover %s"), a.mend()},
		[]beat{a.beat(lasts, "outage amsterdam"), everywhere(lasts, "kill %s leader"), a.mend()},
		[]beat{a.beat(lasts, "outage amsterdam"), everywhere(lasts/2, "pause %s leader"), a.mend()},
		[]beat{everywhere(lasts/2, "step-down %s +0"), everywhere(0, "step-down %s +0"), everywhere(0, "kill %s leader"), a.mend()},
		[]beat{a.beat(lasts, "restart "+l[0]+" leader", "wipe "+l[1]+" leader", "rewind "+l[2]+" leader", "split "+l[3]), a.mend()},
		[]beat{a.beat(lasts, "rotate "+l[0]+" leader", "sever "+l[1]+" leader", "throttle "+l[2]+" leader"), a.mend()},
	)
}

// distantLies has every kind of liar lead between distant validators: beside a second liar, and while a site is lost.
func (a *author) distantLies() []beat {
	const lasts = 4 * time.Second
	kinds := shuffled(a, lyingKinds...)
	lie := func(rest time.Duration, seat string, kinds []string) beat {
		var commands []string
		for i, ledger := range ledgers {
			commands = append(commands, "lie "+ledger+" "+seat+" "+kinds[i])
		}
		return a.beat(rest, commands...)
	}
	var episodes [][]beat
	for some := range slices.Chunk(kinds, len(ledgers)) {
		episodes = append(episodes,
			a.far(lie(lasts/2, heir, some), lie(2*lasts, "leader", some)),
			[]beat{
				lie(0, "0", some), lie(lasts/2, "1", some), a.beat(lasts/2, each("step-down %s +0", ledgers...)...),
				a.beat(lasts, "outage amsterdam"), a.mend(),
			})
	}
	return a.distant(episodes...)
}

// mixThreads has a ledger's validators execute on one to four threads from their next start.
func (r *run) mixThreads(ledger string) error {
	for seat, folder := range r.folders(ledger) {
		file := filepath.Join(folder, "validator.toml")
		settings, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		if err := os.WriteFile(file, fmt.Appendf(nil, "threads = %d\n%s", 1+seat%4, settings), 0o600); err != nil {
			return err
		}
	}
	return nil
}

// tariff is a register that many trees read, and that only calls on its own ledger change. So readers queue behind its writers.
const tariffLedger, tariff = "customs", record.RegisterPrefix + "tariff/0"

func (a *author) tariffChange() *record.Call {
	a.lastTariff = a.label()
	call := a.call(&segment{tariffLedger, []step{{Op: "bump", Key: tariff, Label: a.lastTariff}}})
	if a.chance(50) {
		call.Deadline = time.Duration(50+a.IntN(400)) * time.Millisecond // It may well die while it waits.
	}
	return call
}

// tariffUse appends to two numbered logs. It may be rejected if it sees the latest change, which must then have committed.
func (a *author) tariffUse() *record.Call {
	root, reader := a.marked(pick(a, ledgers...)), a.marked(tariffLedger)
	reader.Steps = append(reader.Steps, step{Op: "get", Key: tariff, Label: a.label()})
	if a.lastTariff != "" && a.chance(40) {
		reader.Steps = append(reader.Steps, step{Op: record.Shunned, Key: tariff, Label: a.lastTariff})
	}
	for _, s := range []*segment{root, reader} {
		s.Steps = append(s.Steps, step{Op: "append", Key: record.Log, Label: a.label()})
	}
	root.Steps = append(root.Steps, step{Op: "call", Calls: []*segment{reader}})
	return a.call(root)
}

// confirm asks another client after a call that has just been applied. It may say less only after it has waited.
func (c *clients) confirm(ctx context.Context, call *record.Call) {
	const waits = 3 * time.Second
	root, _, _ := strings.Cut(call.Method, "/")
	asked := time.Now()
	outcome, err := c.spare.Status(ctx, c.signers[call.Signers[0]], root, call.Signers[0], call.ID)
	if err != nil {
		return
	}
	c.expect(record.Once, "the status of "+call.Name(), outcome.Status.String(), "STATUS_COMMITTED")
	if time.Since(asked) < waits {
		c.expect(record.Fresh, "the status of "+call.Name()+" is applied", strconv.FormatBool(outcome.Applied), "true")
	}
}
