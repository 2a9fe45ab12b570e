package gateway

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Generators such as oapi-codegen make a type of each component. They follow no reference into one, and refuse two of one name.
func TestTheDescriptionSuitsGenerators(t *testing.T) {
	var described struct {
		Components map[string]map[string]json.RawMessage
	}
	require.NoError(t, json.Unmarshal(Description, &described))
	for _, reference := range regexp.MustCompile(`"\$ref": *"([^"]*)"`).FindAllSubmatch(Description, -1) {
		kind, name, _ := strings.Cut(strings.TrimPrefix(string(reference[1]), "#/components/"), "/")
		if described.Components[kind][name] == nil {
			t.Errorf("%s is not a whole component", reference[1])
		}
	}
	for parameter := range described.Components["parameters"] {
		for schema := range described.Components["schemas"] {
			if strings.EqualFold(strings.ReplaceAll(parameter, "_", ""), schema) {
				t.Errorf("the parameter %s and the schema %s would be one type", parameter, schema)
			}
		}
	}
}
