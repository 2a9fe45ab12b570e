package cuts

import (
	"fmt"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// A new founding leaves half-applied deals to the operators, so a world that has one is judged only on what must hold without
// them: nothing runs twice, and nothing that has been paid is paid again or denied. Every client sends its call once more.

func (w *world) foundAgain() {
	for i, n := range w.nodes {
		kept := max(len(n.history)-w.IntN(pick(w, 1, 8, 60)), 1)
		for n.history[kept-1].handsOver {
			kept--
		}
		must(0, n.Restart(n.history[kept-1].after))
		lines := map[string][]byte{}
		for key, value := range n.State() {
			lines[key] = []byte(value)
		}
		n.Estate().Export(func(key string, value []byte) bool {
			lines[key] = append([]byte(nil), value...)
			return true
		})
		w.config.Ledgers[i].State, w.config.Ledgers[i].Latecomer = lines, false
	}
	founded := must(testbed.New(w.config))
	for _, l := range founded {
		l.Config.Ledger.StateHash = []byte(l.Name)
	}
	for i, n := range w.nodes {
		founded[i].Ledger = must(ledger.New(founded[i].Config))
		n.replica, n.handovers, n.lossy, n.firstCutMs = &replica{Ledger: founded[i]}, nil, true, w.nowMs()
		w.execute(n, n.replica, &wire.Payload{})
	}
	for _, d := range w.deals {
		d.answered = false
	}
	w.tally["new foundings"]++
}

func (w *world) judgeFounding() error {
	for _, n := range w.nodes {
		if n.outside != nil {
			if err := w.judgePayments(n); err != nil {
				return err
			}
		}
		state := n.State()
		for _, d := range w.deals {
			for _, p := range d.parts {
				if runs := p.runs(state); runs != "" && runs != "1" {
					return fmt.Errorf("%s has run the part %s %s times", n.name, p.name, runs)
				}
			}
		}
	}
	return nil
}
