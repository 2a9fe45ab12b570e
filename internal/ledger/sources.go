package ledger

import (
	"slices"
	"sync/atomic"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// sources are those of the active contracts, for the view. They are read again only when a contract is activated.
type sources struct {
	of     []*wire.ContractVersion
	byName map[string]*wire.SourceResponse
	// programs are as they run in format. They are taken away once one is replaced, so that old views keep none in memory.
	programs *atomic.Pointer[map[programKey]contract.Program]
	format   uint32
}

func (l *catalogue) activeSources() map[string]*wire.SourceResponse {
	active, programs := l.charter.Contracts, l.sources.programs
	if slices.Equal(l.sources.of, active) && l.sources.format == l.format() {
		return l.sources.byName
	}
	if programs != nil {
		programs.Store(nil)
	}
	running := map[programKey]contract.Program{}
	l.sources = sources{active, map[string]*wire.SourceResponse{}, new(atomic.Pointer[map[programKey]contract.Program]), l.format()}
	for _, c := range active {
		key := programKey{c.Name, c.Version, l.format()}
		l.sources.byName[c.Name] = &wire.SourceResponse{Version: c.Version, Source: string(l.store.Store.Get(key.sourceKey()))}
		if l.has(rule.ChangeLogs) {
			running[key] = l.program(c.Name, c.Version)
		}
	}
	l.sources.programs.Store(&running)
	return l.sources.byName
}
