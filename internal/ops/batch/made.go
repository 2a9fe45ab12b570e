package batch

import (
	"cmp"
	"fmt"
	"slices"

	"harbourline.example/calltree/identity"
)

// makeIDs gives an id to each line that has none. It depends on the line's arguments, its root and its submitter, which the name
// fixes. So neither a flag nor the line's place changes it. Lines that agree in all three are different calls, and are counted
// in the order of the method and the signers that they give themselves.
func makeIDs(label string, lines []*Line) {
	made := slices.DeleteFunc(slices.Clone(lines), func(line *Line) bool { return line.prefixID == "" })
	slices.SortStableFunc(made, func(a, b *Line) int { return cmp.Compare(a.ownCells, b.ownCells) })
	alike := counter{}
	for _, line := range made {
		line.ID = alike.next(label, identity.Hash("calltree batch line", []byte(line.Ledger()), []byte(line.Signers[0]), line.Args))
	}
}

// counter counts the lines that have had each digest.
type counter map[identity.Digest]int

func (c counter) next(label string, digest identity.Digest) string {
	c[digest]++
	return fmt.Sprintf("%s-%x-%d", label, digest[:10], c[digest])
}
