package wire

import (
	"maps"
	"slices"
	"strconv"
	"strings"
)

// NewAuthority returns nil for a key with no roles and no limits.
func NewAuthority(roles []string, limits map[string]int64) *Authority {
	if len(roles)+len(limits) == 0 {
		return nil
	}
	a := &Authority{Roles: slices.Compact(slices.Sorted(slices.Values(roles)))}
	for _, name := range slices.Sorted(maps.Keys(limits)) {
		a.Limits = append(a.Limits, &AuthorityLimit{Name: name, Most: limits[name]})
	}
	return a
}

// LimitsByName returns nil if there are none.
func (a *Authority) LimitsByName() (limits map[string]int64) {
	for _, limit := range a.GetLimits() {
		if limits == nil {
			limits = map[string]int64{}
		}
		limits[limit.Name] = limit.Most
	}
	return limits
}

// Text lists the roles and then the limits, as in maker,payroll,USD=50000.
func (a *Authority) Text() string {
	words := slices.Clone(a.GetRoles())
	for _, limit := range a.GetLimits() {
		words = append(words, limit.Name+"="+strconv.FormatInt(limit.Most, 10))
	}
	return strings.Join(words, ",")
}

// parseAuthority reads a Text that a ledger has written.
func parseAuthority(text string) *Authority {
	var roles []string
	limits := map[string]int64{}
	for word := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		if name, most, isLimit := strings.Cut(word, "="); isLimit {
			limits[name], _ = strconv.ParseInt(most, 10, 64)
		} else {
			roles = append(roles, word)
		}
	}
	return NewAuthority(roles, limits)
}
