package wire

// LastSkipped returns the highest number that a new source of a contract may not have, given a ledger's skipped versions.
func LastSkipped(skipped []*ContractVersion, contract string) (last uint32) {
	for _, each := range skipped {
		if each.Name == contract || each.Name == "" {
			last = max(last, each.Version)
		}
	}
	return last
}
