package watch

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

const surveyPatience = 10 * time.Second

// Surveys returns what a quorum of validators say depends on a contract, by their names. The error is the first of any other.
func Surveys(
	ctx context.Context, c *client.Client, signer client.Signer, ledger, contract string,
) (*wire.ValidatorSet, map[string]*wire.SurveyResponse, error) {
	ask := func(v *client.Validator, ctx context.Context) (*wire.SurveyResponse, error) {
		survey, err := v.Survey(ctx, signer, contract)
		switch {
		case connect.CodeOf(err) == connect.CodeUnimplemented:
			return nil, fmt.Errorf("%s runs an earlier release", v.Name)
		case err == nil && !withinLimits(survey):
			return nil, fmt.Errorf("%s has sent more than a survey may hold", v.Name)
		}
		return survey, err
	}
	set, replies, err := askAllWithin(ctx, c, ledger, surveyPatience, aQuorum, ask)
	surveys := map[string]*wire.SurveyResponse{}
	for _, reply := range replies {
		if reply.err == nil {
			surveys[reply.from.Name] = reply.value
		}
	}
	_, err = answers(replies, err)
	return set, surveys, err
}

func withinLimits(survey *wire.SurveyResponse) bool {
	uses := slices.Concat(survey.Timers.GetUses(), survey.Drafts.GetUses(), survey.Delegates.GetUses())
	return len(survey.Records) <= limits.SurveyRecords && len(uses) <= 3*limits.SurveyUses &&
		!slices.ContainsFunc(uses, func(use *wire.Use) bool { return len(use.Methods) > 2 }) &&
		!slices.ContainsFunc(survey.Records, func(r *wire.StateEntry) bool { return r.SizeVT() > 2*limits.ValueBytes })
}
