package view

import (
	"encoding/hex"

	"harbourline.example/calltree/wire"
)

// Actor is a delegate that has signed a call.
type Actor struct {
	Member    string           `json:"member"`
	Name      string           `json:"name"`
	PublicKey string           `json:"public_key"`
	Roles     []string         `json:"roles,omitempty"`
	Limits    map[string]int64 `json:"limits,omitempty"`
	// BesideMember says that the member's own key has signed too.
	BesideMember bool `json:"beside_member,omitempty"`
}

// OfActors describes the delegates that have signed a call.
func OfActors(actors []*wire.Actor) (all []Actor) {
	for _, a := range actors {
		all = append(all,
			Actor{a.Member, a.Name, hex.EncodeToString(a.PublicKey), a.Authority.GetRoles(), a.Authority.LimitsByName(), a.BesideMember})
	}
	return all
}

// String is as in inst01/alice (maker,USD=50000).
func (a Actor) String() string {
	text := a.Member + "/" + a.Name
	if authority := wire.NewAuthority(a.Roles, a.Limits); authority != nil {
		text += " (" + authority.Text() + ")"
	}
	if a.BesideMember {
		text += " beside the member's own key"
	}
	return text
}
