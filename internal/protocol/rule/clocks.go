package rule

// The rules of format 6 for ledgers whose clocks differ.
const (
	RefusalsRemembered Rule = 6 // the abort for a late vote has no stamp if its tree was refused, even in an earlier block
)
