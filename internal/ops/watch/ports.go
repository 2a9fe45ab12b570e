package watch

import (
	"fmt"
	"strings"
	"time"

	"harbourline.example/calltree/wire"
)

// Port is the state of one port.
type Port struct {
	Name string `json:"name"`
	// State is open, suspended, closed, stopped or silent.
	State string `json:"state"`
	// Tries await an answer, Held await their deals' decisions, and Endings await the outside system.
	Tries          uint32 `json:"tries"`
	Held           uint32 `json:"held"`
	Endings        uint32 `json:"endings"`
	OldestEndingMs int64  `json:"oldest_ending_ms"`
	Splits         uint32 `json:"splits"`
	Booked         uint64 `json:"booked"`
}

func portState(status *wire.PortStatus) string {
	switch {
	case len(status.Revoked) > 0:
		return "suspended"
	case status.Port.GetClosed():
		return "closed"
	case status.Stop != wire.PortStop_PORT_STOP_UNSPECIFIED:
		return "stopped"
	case status.Silent:
		return "silent"
	}
	return "open"
}

// WhySuspended says what a port waits for, if a cut has brought back terms that had gone. Otherwise it is empty.
func WhySuspended(status *wire.PortStatus) string {
	if len(status.Revoked) == 0 {
		return ""
	}
	return fmt.Sprintf("takes no deal and no report until `propose port` states its terms, "+
		"since a lost block had done away with %.500s", strings.Join(status.Revoked, "; "))
}

// WhyUnnamed says what a port waits for, if its outside system has carried out lost deals that no repair has named.
const WhyUnnamed = "has paid for deals that a cut has lost and nobody has named, so only calls with a new UUIDv7 are decided " +
	"until `propose port-repair --paid DEAL --all-named`"

// WhyUnheard says what a port waits for, if its witnesses have not said which lost deals its outside system has paid.
const WhyUnheard = "has not said what it has paid in lost blocks, so only calls with a new UUIDv7 are decided until its " +
	"witnesses have audited it, or else until `propose port-repair --paid DEAL --all-named`"

// judgePort leaves splits to the validators' warnings, which need no key.
func (h *Health) judgePort(status *wire.PortStatus, nowMs int64) {
	p := Port{
		Name: status.Port.GetName(), State: portState(status), Tries: status.Tries, Held: status.Held, Endings: status.Endings,
		OldestEndingMs: status.OldestEndingMs, Splits: status.Splits, Booked: status.Booked.GetCount(),
	}
	h.Ports = append(h.Ports, p)
	tooLong := stuckAfter + time.Duration(status.Port.GetPatienceMs())*time.Millisecond
	if len(status.Revoked) > 0 {
		h.problem("its port %s %s", p.Name, WhySuspended(status))
	}
	if status.UnnamedMs > 0 {
		h.problem("its port %s %s", p.Name, WhyUnnamed)
	} else if status.UnheardMs > 0 {
		h.problem("its port %s %s", p.Name, WhyUnheard)
	}
	if status.Suspected > 0 {
		h.problem("its port %s may have paid %d deals in lost blocks, which wait until `port audit` reconciles",
			p.Name, status.Suspected)
	}
	if status.Stop == wire.PortStop_PORT_STOP_CUT {
		h.problem("its port %s takes no deals since a cut or a new founding, until `port audit` reconciles", p.Name)
	}
	if age := between(0, p.OldestEndingMs); status.Silent {
		h.problem("its port %s refuses deals, since the outside system or too many of its witnesses do not answer", p.Name)
	} else if age > tooLong {
		h.problem("its port %s has waited %v for the outside system to end a hold", p.Name, age)
	}
	for seat, witness := range status.Port.GetWitnesses() {
		if p.State != "closed" && seat < len(status.HeardMs) && between(status.HeardMs[seat], nowMs) > tooLong {
			h.ails(fmt.Sprintf("the witness %s of its port %s does not report", witness, p.Name))
		}
	}
}
