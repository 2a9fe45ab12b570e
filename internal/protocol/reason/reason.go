// Package reason words the faults that a ledger finds by itself.
//
// Validators certify a fault's cause, which is a stable name, and its details, which are the values that it is about.
// The sentence is made from those by whoever shows the fault. Two releases that word a cause differently therefore still
// sign the same header.
package reason

import (
	"fmt"
	"maps"
	"strings"

	"harbourline.example/calltree/wire"
)

// Cause names one kind of fault. Its name and the number of its details are part of the format, and its sentence is not.
type Cause string

var sentences = map[Cause]string{}

// define adds a cause. Its sentence has one %s for each detail, in order.
func define(name, sentence string) Cause {
	sentences[Cause(name)] = sentence
	return Cause(name)
}

// Details is how many details a cause has. A fault that has been passed on has more: the ledgers that passed it on, in order.
func (c Cause) Details() int { return strings.Count(sentences[c], "%s") }

// Sentences returns the sentence of every cause.
func Sentences() map[Cause]string { return maps.Clone(sentences) }

// Rejecter is a contract.Host that takes a cause where Reject takes words.
type Rejecter interface {
	// RejectFor aborts the tree for good, and does not return.
	RejectFor(code string, cause Cause, details ...string)
}

// Text words a fault. A cause that this release does not know is shown by its name.
func Text(fault *wire.Fault) string {
	if fault.GetCause() == "" {
		return fault.GetReason()
	}
	sentence, known := sentences[Cause(fault.Cause)]
	details := make([]any, Cause(fault.Cause).Details())
	if !known || len(fault.Details) < len(details) {
		return strings.Join(append([]string{fault.Cause}, fault.Details...), ": ")
	}
	for i := range details {
		details[i] = fault.Details[i]
	}
	return strings.Join(append([]string{fmt.Sprintf(sentence, details...)}, fault.Details[len(details):]...), ", says ledger ")
}

// Explain fills in the reason of every fault in a decoded leaf.
func Explain(leaf *wire.Leaf) {
	explain(leaf.GetOutcome().GetFault())
	answer := leaf.GetAnswer()
	explain(answer.GetFault())
	for _, value := range answer.GetValues() {
		explain(value.GetFault())
	}
	for _, outcome := range answer.GetOutcomes() {
		explain(outcome.GetFault())
	}
	for _, timer := range answer.GetTimers().GetTimers() {
		explain(timer.GetRefusal())
		explain(timer.GetRejection())
	}
}

func explain(fault *wire.Fault) {
	if fault != nil {
		fault.Reason = Text(fault)
	}
}
