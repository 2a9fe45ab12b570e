package main

import (
	"slices"

	"harbourline.example/calltree/wire"
)

// falsifyChanges hides one deal in each block of a page of changes, and adds to the others' postings. As a witness, it disagrees.
func falsifyChanges(answer *wire.ChangesResponse) {
	clear(answer.Digest)
	page := new(wire.ChangePage)
	if page.UnmarshalVT(answer.Page) != nil {
		return
	}
	for _, block := range page.Blocks {
		block.Deals = slices.Delete(block.Deals, 0, min(1, len(block.Deals)))
		for _, deal := range block.Deals {
			for _, posting := range deal.Postings {
				posting.Amount++
			}
		}
	}
	answer.Page, answer.Leads = encode(page), false
}
