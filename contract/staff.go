package contract

import (
	"slices"
	"strconv"

	"harbourline.example/calltree/wire"
)

// Staffed is a Host that knows which delegates signed the tree's call.
type Staffed interface {
	Actors() []*wire.Actor
}

// Actor is a key that has signed the tree's call for a member.
type Actor struct {
	// Name is the delegate's. It is empty for the member's own key, which has no roles or limits, and may do anything.
	Name   string
	Roles  []string
	Limits map[string]int64
}

// HasRole reports whether the key has a role, or is the member's own.
func (a Actor) HasRole(role string) bool { return a.Name == "" || slices.Contains(a.Roles, role) }

// Covers reports whether the key has a limit of that name which the amount does not pass, or is the member's own.
// No limit covers an amount below zero, which could be a payment the other way.
func (a Actor) Covers(limit string, amount int64) bool {
	most, found := a.Limits[limit]
	return a.Name == "" || found && 0 <= amount && amount <= most
}

// Actors returns the one or two keys that signed for a member, by name, or none if the member did not sign.
//
// If a segment has asked this and then rejects the call as unauthorized, the call is only refused. Its id is not
// used up, so a checker can still add a signature.
func (c Context) Actors(member string) (actors []Actor) {
	if !c.SignedBy(member) {
		return nil
	}
	for _, actor := range c.host.(Staffed).Actors() {
		if actor.Member != member {
			continue
		}
		actors = append(actors, Actor{actor.Name, slices.Clone(actor.Authority.GetRoles()), actor.Authority.LimitsByName()})
		if actor.BesideMember {
			actors = append(actors, Actor{})
		}
	}
	if len(actors) == 0 {
		return []Actor{{}}
	}
	if len(actors) == 2 && actors[0].Name > actors[1].Name { // Either key can put itself first.
		slices.Reverse(actors)
	}
	return actors
}

// RequireRole ends the call unless a key that signed for the member has the role. See [Context.Actors].
func (c Context) RequireRole(member, role string) {
	c.RequireSigner(member)
	if !slices.ContainsFunc(c.Actors(member), func(a Actor) bool { return a.HasRole(role) }) {
		c.host.Reject(Unauthorized, "this needs a key of "+member+" with the role "+strconv.Quote(role))
	}
}

// RequireLimit ends the call unless a key that signed for the member has a limit of that name which covers the amount.
// See [Context.Actors].
func (c Context) RequireLimit(member, limit string, amount int64) {
	c.RequireSigner(member)
	if !slices.ContainsFunc(c.Actors(member), func(a Actor) bool { return a.Covers(limit, amount) }) {
		c.host.Reject(Unauthorized,
			"this needs a key of "+member+" whose limit "+strconv.Quote(limit)+" is at least "+strconv.FormatInt(amount, 10))
	}
}
