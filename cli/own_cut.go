package cli

import (
	"bytes"
	"context"
	"maps"
	"path/filepath"
	"slices"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/cut"
)

// followOwnCut spares an operator the acceptance of a cut that its own validator has entered. That goes only for a folder with no
// key of a member or its staff, since a member must say what the cut may have undone.
func (s *session) followOwnCut(ctx context.Context, ledger string) {
	offered := s.Trust().Unaccepted(ledger)
	if offered == nil || s.target.validator == "" || len(s.network.AllSigners()) > 0 {
		return
	}
	operator, _, err := s.target.operator()
	if err != nil {
		return
	}
	key, _ := identity.PublicKey(operator.Key)
	validators, _ := s.LatestValidators(ledger) // Whoever asks next reports these errors.
	seat := slices.IndexFunc(validators, func(v *client.Validator) bool { return bytes.Equal(v.NodeKey, key) })
	if seat < 0 {
		return
	}
	digest := certify.CutDigest(cut.Certificate(offered.File).Header)
	if health, err := validators[seat].Health(ctx); err == nil && bytes.Equal(health.Cut, digest[:]) {
		_ = s.Trust().Accept(offered.File) // Otherwise it stays unaccepted.
	}
}

// allSeeds adds the operator's own validator, since a cut may have moved every address that its folder knows.
func (t *target) allSeeds() map[string][]string {
	if t.validator == "" {
		return t.seeds
	}
	settings, err := config.LoadValidator(t.validator)
	public, unread := config.ReadPublicValidator(filepath.Join(t.validator, config.PublicFile))
	if err != nil || unread != nil { // Most commands need neither.
		return t.seeds
	}
	seeds := map[string][]string{}
	maps.Copy(seeds, t.seeds)
	seeds[settings.Ledger] = append(seeds[settings.Ledger], public.ApiAddress)
	return seeds
}
