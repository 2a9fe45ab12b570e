package cli

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/wire"
)

// framing is what a field of a repair takes besides its value.
const framing = 4

func readAudit(path, ledger, name string) (audit auditView, _ error) {
	text, err := config.ReadText(path)
	if err != nil {
		return audit, err
	}
	if err := json.Unmarshal(text, &audit); err != nil || audit.Port != ledger+"/"+name {
		return audit, fmt.Errorf("%s is not what `port audit %s/%s --json` prints", path, ledger, name)
	}
	return audit, nil
}

// enterForgotten adds to a repair the forgotten orders of a saved audit. It returns how many do not fit into one proposal.
func enterForgotten(repair *wire.PortRepair, ledger, path string) (left int, _ error) {
	audit, err := readAudit(path, ledger, repair.Port)
	if err != nil {
		return 0, err
	}
	findings := slices.DeleteFunc(audit.Findings, func(f findingView) bool { return f.Kind != connector.Forgotten })
	if len(findings) == 0 {
		return 0, fmt.Errorf("%s names no forgotten order", path)
	}
	room := limits.SourceBytes - repair.SizeVT()
	for i, f := range findings {
		order := &wire.ForgottenOrder{Id: f.ID[:], Root: f.Root, Signers: f.Signers, Call: f.Deal}
		room -= framing + order.SizeVT()
		if room < 0 {
			return len(findings) - i, nil
		}
		repair.Forgotten = append(repair.Forgotten, order)
	}
	return 0, nil
}

// placeAgain adds to a repair the lost orders of a saved audit, but for those that the repair ends otherwise. It returns how many
// do not fit into one proposal.
func placeAgain(repair *wire.PortRepair, ledger, path string) (left int, _ error) {
	audit, err := readAudit(path, ledger, repair.Port)
	if err != nil {
		return 0, err
	}
	ended := map[port.ID]bool{}
	for _, order := range repair.Orders {
		if len(order.Id) > 0 {
			ended[port.ID(order.Id)] = true
		}
	}
	for _, id := range repair.WriteOff {
		ended[port.ID(id)] = true
	}
	findings := slices.DeleteFunc(audit.Findings, func(f findingView) bool { return ended[f.ID] })
	if i := slices.IndexFunc(findings, func(f findingView) bool { return f.Kind == connector.Orphan }); i >= 0 {
		return 0, fmt.Errorf("the orphan %v may hold what a lost order needs, so add --cancel or --confirm for it", findings[i].ID)
	}
	findings = slices.DeleteFunc(findings, func(f findingView) bool { return f.Kind != connector.Lost && !f.HoldLost })
	if len(findings) == 0 {
		return 0, fmt.Errorf("%s names no lost order to place again", path)
	}
	room := limits.SourceBytes - repair.SizeVT()
	for i, lost := range findings {
		terms, err := hex.DecodeString(lost.TermsHex)
		if err != nil {
			return 0, fmt.Errorf("%s: the terms of %v are not hexadecimal", path, lost.ID)
		}
		order := &wire.PortOrder{Verb: uint32(port.Try), Id: lost.ID[:], Terms: terms}
		room -= framing + order.SizeVT()
		if room < 0 {
			return len(findings) - i, nil
		}
		repair.Orders = append(repair.Orders, order)
	}
	return 0, nil
}
