package api

import (
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/protocol/request"
)

// A page of one record's versions must tell nothing of the versions that its viewer may not see, not even by where it ends. The
// index of written keys knows them all. So it serves only a viewer who may read the record now, and so knows that it exists. A
// block that the index names in vain is paid for from a budget of its own, and moves the page's end only if that runs out.
// Anybody else is given a page that costs the same whichever key it is for.

// mostSkipped is how many blocks a page covers at most.
const mostSkipped = 1 << 20

// spareSteps is how many times a page's budget the read rule may take over one record's versions, before that ends the page.
const spareSteps = 32

// search is how the blocks of a page are chosen.
type search int

const (
	everyBlock search = iota
	byIndex
	// noBlock is for a key that is barred whatever its value, so that only the page's first and last blocks are read.
	noBlock
)

// storedValue returns what a key holds now, if one is asked for.
func (s *Server) storedValue(key string) (hold.Value, error) {
	if request.CheckKey(key) != nil || s.config.Stored == nil {
		return nil, nil
	}
	return s.config.Stored(key)
}

// chooseSearch is for a page of versions, and takes the record's present value.
func (p *changePage) chooseSearch(stored hold.Value) {
	if !p.who.scope.Reads(p.key) {
		p.search = noBlock
		return
	}
	looked := false
	switch allowed, judged := p.reader.MayRead(p.key, func() hold.Value { looked = true; return stored }); {
	case allowed:
		p.search = byIndex
	case !looked:
		p.search, p.noVerdict = noBlock, !judged
	}
	p.stepsBefore = p.reader.Steps()
}

// skip returns the next height to read, and whether the index has named it.
func (s *Server) skip(p *changePage, view *ledger.View, from, last uint64) (next uint64, named bool) {
	switch p.search {
	case byIndex:
		return s.config.Keys.Next(view.CutDigest, p.key, from, last)
	case noBlock:
		return last, false
	}
	return from, false
}

// charge counts the work of a block that has been read.
func (p *changePage) charge(bytes int, showed bool) {
	steps := (p.reader.Steps() - p.stepsBefore) * ruleStepBytes
	p.stepsBefore = p.reader.Steps()
	switch {
	case p.key == "":
		p.scanned += bytes + steps
	case p.named && !showed:
		p.inVain += bytes + steps
	default:
		p.scanned, p.inVain = p.scanned+bytes, p.inVain+steps/spareSteps
	}
}
