package cuts

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/numbered"
)

const logName = "log"

// appendRun enters a part of a deal in its ledger's log. A deal that runs again after a cut has another entry.
func appendRun(host contract.Host, deal int) {
	host.(contract.Appender).Append(logName, fmt.Appendf(nil, `"%d at %d"`, deal, host.TimeMs()))
}

// judgeLogs demands that any two ledgers have their common entries in one order.
func (w *world) judgeLogs(states map[*node]map[string]string) error {
	logs := make([][]string, len(w.nodes))
	for i, n := range w.nodes {
		for _, key := range slices.Sorted(maps.Keys(states[n])) {
			if strings.HasPrefix(key, numbered.Head(contractName+"/"+logName)+"/") {
				logs[i] = append(logs[i], states[n][key])
			}
		}
	}
	common := func(own, other []string) []string {
		return slices.Compact(slices.DeleteFunc(slices.Clone(own), func(entry string) bool { return !slices.Contains(other, entry) }))
	}
	for i, own := range logs {
		for j, other := range logs[:i] {
			here, there := common(own, other), common(other, own)
			if !slices.Equal(here, there) {
				return fmt.Errorf("the log of %s has %v, and that of %s has %v", w.nodes[i].name, here, w.nodes[j].name, there)
			}
			w.tally["entries that two logs share"] += len(here)
		}
	}
	return nil
}
