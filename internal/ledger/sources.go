package ledger

import (
	"slices"

	"harbourline.example/calltree/wire"
)

// sources are those of the active contracts, for the view. They are read again only when a contract is activated.
type sources struct {
	of     []*wire.ContractVersion
	byName map[string]*wire.SourceResponse
}

func (l *Ledger) activeSources() map[string]*wire.SourceResponse {
	if active := l.charter.Contracts; !slices.Equal(l.sources.of, active) {
		l.sources = sources{active, map[string]*wire.SourceResponse{}}
		for _, c := range active {
			source := l.store.Store.Get(programKey{name: c.Name, version: c.Version}.sourceKey())
			l.sources.byName[c.Name] = &wire.SourceResponse{Version: c.Version, Source: string(source)}
		}
	}
	return l.sources.byName
}
