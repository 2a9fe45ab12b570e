package validator

import "harbourline.example/calltree/internal/validator/throttle"

func (n *node) allowance(submitter string) int {
	if r := n.current.Load(); r != nil {
		return r.driver.Allowance(submitter)
	}
	return 0
}

func (n *node) report(backlogs []throttle.Backlog) {
	if r := n.current.Load(); r != nil {
		r.driver.Report(backlogs)
	}
}
