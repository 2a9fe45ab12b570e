package cli

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/ops/gateway"
)

// readSubjects returns an identity provider's subjects, or nil, and makes their keys the session's signers, in the same order.
func (g *gatewayFlags) readSubjects(s *session) ([]string, error) {
	if g.issuer+g.audience+g.subjects == "" {
		return nil, nil
	}
	var keyOf map[string]string
	text, err := config.ReadText(g.subjects)
	if err == nil {
		err = toml.Unmarshal(text, &keyOf)
	}
	switch {
	case g.issuer == "" || g.audience == "":
		return nil, usageError("--oidc-issuer and --oidc-audience must not be empty")
	case err != nil:
		return nil, usageError(`--oidc-subjects: %w; write each line as "SUBJECT" = "MEMBER/NAME", with both in quotes`, err)
	case len(keyOf) == 0:
		return nil, usageError("%s names no subject", g.subjects)
	}
	subjects := slices.Sorted(maps.Keys(keyOf))
	s.target.as = nil
	for _, subject := range subjects {
		switch key := keyOf[subject]; {
		case subject == "":
			return nil, usageError("%s has an empty subject", g.subjects)
		case !strings.Contains(key, "/"):
			return nil, usageError("%s gives %.80q the key %.80q, and it must be a delegate's, as MEMBER/NAME", g.subjects, subject, key)
		case slices.Contains(s.target.as, key):
			return nil, usageError("%s gives %.80q to two subjects, so a receipt would not say who acted", g.subjects, key)
		}
		s.target.as = append(s.target.as, keyOf[subject])
	}
	return subjects, nil
}

func (g *gatewayFlags) provider(ctx context.Context, subjects []string, signers []client.Signer) (*gateway.Provider, error) {
	keys := map[string]client.Signer{}
	for n, subject := range subjects {
		keys[subject] = signers[n]
	}
	return gateway.NewProvider(ctx, g.issuer, g.audience, keys)
}
