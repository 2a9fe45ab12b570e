package script

import "harbourline.example/calltree/contract"

// dialect says by which format's rules a file is compiled, run and charged. The zero value is today's.
type dialect struct {
	// format2 lacks the conversions and raw_id, takes |= on a dict for update, and has lower prices for some work.
	format2 bool
	// format6 lacks the functions for dates and numbers, as format2 does too.
	format6 bool
}

// CompileFormat2 is Compile as ledgers of formats 1 and 2 had it. It is for replaying their blocks.
func CompileFormat2(name, source string) (contract.Program, error) {
	return dialect{format2: true}.build(name, source)
}

// CompileFormat6 is the same for ledgers of formats 3 to 6.
func CompileFormat6(name, source string) (contract.Program, error) {
	return dialect{format6: true}.build(name, source)
}

func (rules dialect) predeclares(name string) bool {
	return predeclared.Has(name) && (!rules.format2 || conversions[name] == nil) &&
		(!rules.format2 && !rules.format6 || reckoning[name] == nil)
}
