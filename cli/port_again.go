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
func enterForgotten(repair *wire.PortRepair, ledger, path string, withTerms bool) (left int, _ error) {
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
		terms, err := hex.DecodeString(f.TermsHex)
		if err != nil {
			return 0, fmt.Errorf("%s: the terms of %v are not hexadecimal", path, f.ID)
		}
		order := &wire.NamedOrder{Id: f.ID[:], Root: f.Root, Signers: f.Signers, Call: f.Deal}
		if withTerms {
			order.Terms = terms
		}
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
		deals := dealsOf(port.Booked{Order: lost.ID, Root: lost.Root, Submitter: lost.Submitter, ID: lost.Deal, Parties: lost.Parties})
		room -= (&wire.PortRepair{Orders: []*wire.PortOrder{order}, Deals: deals}).SizeVT()
		if room < 0 {
			return len(findings) - i, nil
		}
		repair.Orders, repair.Deals = append(repair.Orders, order), append(repair.Deals, deals...)
	}
	return 0, nil
}

// dealsOf passes over the orders that governance has placed.
func dealsOf(orders ...port.Booked) (deals []*wire.NamedOrder) {
	for _, b := range orders {
		if b.Root != "" {
			deals = append(deals, &wire.NamedOrder{
				Id: b.Order[:], Root: b.Root, Signers: []string{b.Submitter}, Call: b.ID, Parties: b.Parties,
			})
		}
	}
	return deals
}

// nameWrittenOff adds the deals of the booked orders that a repair writes off, so that their parties hear of it.
func nameWrittenOff(repair *wire.PortRepair, now standing) error {
	if len(repair.WriteOff) == 0 {
		return nil
	}
	asker, err := now.session.asker()
	if err != nil {
		return err
	}
	var ids []port.ID
	for _, id := range repair.WriteOff {
		ids = append(ids, port.ID(id))
	}
	reader := connector.Witness{Ledger: now.session.Client, Signer: asker, Port: now.Ledger + "/" + repair.Port}
	booked, err := reader.FindBooked(now.ctx, ids)
	if err != nil {
		return fmt.Errorf("the deals that are written off must be named, so give --as a witness of the port or an auditor: %w", err)
	}
	repair.Deals = dealsOf(booked...)
	return nil
}
