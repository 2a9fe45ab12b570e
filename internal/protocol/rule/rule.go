// Package rule names every rule of a ledger that has ever changed, with the format that brought it in.
//
// A log must replay to the headers that were certified, and validators of two releases must sign the same headers until their
// ledger switches. So an old rule is never deleted. Code asks for the new one by its name here, and compares no format itself.
package rule

// Rule is one change to what a ledger does or sends. Its value is the first format that follows it.
type Rule uint32

// In reports whether a format follows the rule.
func (r Rule) In(format uint32) bool { return format >= uint32(r) }

// The rules of format 4.
const (
	OldContractsNoted Rule = 4 // the switch notes which contracts may have keys that were written unescaped
)

// The rules of format 5.
