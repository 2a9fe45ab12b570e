package client

import (
	"context"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// AskPort sends one query about a port, and returns the certified answer. Connectors need it, and members who only deal do not.
func (c *Client) AskPort(ctx context.Context, signer Signer, ledger string, query *wire.PortQuery) (receipt.Statement, error) {
	if err := request.CheckPortQuery(query); err != nil {
		return receipt.Statement{}, rejected(contract.Invalid, "", err)
	}
	// Bookings have gained something only for an audit, which has listed the open orders first.
	if _, stated := c.fitting.Load(ledger); query.GetBookings() != nil && !stated {
		return c.query(ctx, ledger, signer, &wire.Query{Port: query})
	}
	return c.askWhole(ctx, ledger, signer, &wire.Query{Port: query})
}

// askWhole states this release's format, but only to a ledger that has shown that it can read that. So the first query to
// such a ledger is made twice, which does no harm even to a report or a send.
func (c *Client) askWhole(ctx context.Context, ledger string, signer Signer, about *wire.Query) (receipt.Statement, error) {
	for {
		query := &wire.Query{Port: about.Port, Inbox: about.Inbox}
		_, stated := c.fitting.Load(ledger)
		if stated {
			query.Format = limits.Format
		}
		answer, err := c.query(ctx, ledger, signer, query)
		switch {
		case stated && needsLaterFormat(err): // Those validators have yet to reach the switch.
			c.fitting.Delete(ledger)
		case !stated && err == nil && rule.AnswersFitAskers.In(answer.Header().Format()):
			c.fitting.Store(ledger, nil)
		default:
			return answer, err
		}
	}
}

func listsOrders(query *wire.Query) bool {
	_, lists := query.GetPort().GetAction().(*wire.PortQuery_OpenAfter)
	return lists
}

// PortReport is what a witness tells a port, and asks of it.
type PortReport struct {
	Answers []port.Answer
	// After is the Next of an earlier page, or zero for the oldest order that is still listed.
	After uint64
	// Limit is the most orders that the page may have, up to port.PageOrders. With zero there is no page.
	Limit int
	Audit *wire.PortAudit
}

// OrderPage is a port's certified reply to a witness.
type OrderPage struct {
	port.Page
	// Next is the cursor after this page. More says that further orders are listed already.
	Next      uint64
	More      bool
	Status    *wire.PortStatus
	Statement receipt.Statement
}

// reportBytes leaves room in a query for all but the answers.
const reportBytes = limits.RequestBytes - 4<<10

// ExchangeOrders gives a witness's answers to the port that is named ledger/port, and returns the next orders. Answers that do
// not fit into one query go ahead in others. Each names the latest cut that the Trust has accepted, and counts under no other.
func (c *Client) ExchangeOrders(ctx context.Context, witness Signer, name string, report PortReport) (*OrderPage, error) {
	ledger, name, err := request.SplitPort(name)
	if err != nil {
		return nil, rejected(contract.Invalid, "", err)
	}
	parts := packAnswers(report.Answers)
	last := parts[len(parts)-1]
	last.After, last.Limit, last.Audit = report.After, uint32(min(max(report.Limit, 0), port.PageOrders)), report.Audit
	var answer receipt.Statement
	cut := c.Trust().CutToSign(ledger)
	for _, part := range parts {
		part.Cut = cut
		answer, err = c.AskPort(ctx, witness, ledger, &wire.PortQuery{Port: name, Action: &wire.PortQuery_Report{Report: part}})
		if err != nil {
			return nil, err
		}
	}
	reply := answer.GetAnswer().GetPort()
	page := &OrderPage{Next: reply.GetNext(), More: reply.GetMore(), Status: reply.GetStatus(), Statement: answer}
	if last.Limit > 0 {
		page.Page, err = port.ParsePage(answer.GetAnswer().Orders)
	}
	if err != nil {
		return nil, rejected(contract.Failed, ledger, err)
	}
	return page, nil
}

// packAnswers returns at least one report.
func packAnswers(answers []port.Answer) []*wire.PortReport {
	const framing = 3
	parts, size := []*wire.PortReport{{}}, 0
	for _, answer := range answers {
		message, part := answer.Message(), parts[len(parts)-1]
		size += framing + message.SizeVT()
		if size > reportBytes || len(part.Answers) == port.PageOrders {
			part, size = new(wire.PortReport), framing+message.SizeVT()
			parts = append(parts, part)
		}
		part.Answers = append(part.Answers, message)
	}
	return parts
}

// OpenOrders returns, for a witness or an auditor, every id that the port named ledger/port has not finished with. The status is
// that of the first reply. More follow, from later blocks, only if the orders take over 3 MB.
func (c *Client) OpenOrders(
	ctx context.Context, signer Signer, name string,
) (status *wire.PortStatus, open []*wire.OpenOrder, _ error) {
	ledger, name, err := request.SplitPort(name)
	if err != nil {
		return nil, nil, rejected(contract.Invalid, "", err)
	}
	for after := []byte{}; ; after = open[len(open)-1].GetOrder().GetId() {
		answer, err := c.AskPort(ctx, signer, ledger, &wire.PortQuery{Port: name, Action: &wire.PortQuery_OpenAfter{OpenAfter: after}})
		if err != nil {
			return nil, nil, err
		}
		reply := answer.GetAnswer().GetPort()
		if status == nil {
			status = reply.GetStatus()
		}
		open = append(open, reply.GetOpen()...)
		if !reply.GetMore() || len(reply.Open) == 0 {
			return status, open, nil
		}
	}
}
