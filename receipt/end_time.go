package receipt

import "time"

// EndTime returns when an epoch ended, by its ledger's clock, or the zero time if it is not known to have.
func (t *Trust) EndTime(ledger string, epoch uint64) time.Time {
	known, _ := t.lineage(ledger)
	for _, end := range known.ends {
		if end.Epoch == epoch {
			return time.UnixMilli(end.TimeMs)
		}
	}
	return time.Time{}
}
