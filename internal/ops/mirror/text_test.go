//go:build outside

package mirror

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"harbourline.example/calltree/internal/testing/postgres"
)

func TestOutsidePostgreSQLTakesEveryValue(t *testing.T) {
	conn, err := pgx.Connect(t.Context(), postgres.For(t).URL)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close(t.Context())
	nested := func(depth int) string { return strings.Repeat("[", depth) + strings.Repeat("]", depth) }
	for value, same := range map[string]bool{
		`{"a":[true,false,1e999,-1.5E-999,12345]}`: true, `"\\u0000 \" 1e99999 \ud83d\ude00 \u00e9"`: true, nested(mostDepth): true,
		strings.Repeat("9", mostDigits) + "." + strings.Repeat("9", mostDigits) + "e-999": true,

		`"\u0000"`: false, `{"\ud83d":1}`: false, `"\ude00\ud83d"`: false, `"\ud83d\n"`: false, "\"\xff\"": false, "{\x00": false,
		"1e999999": false, "0." + strings.Repeat("1", 60_000): false, nested(9000): false, nested(30_000): false,
	} {
		var kind, text string
		stored := asJSONB([]byte(value))
		err := conn.QueryRow(t.Context(), "SELECT jsonb_typeof($1::jsonb), $2::text", stored, asText(value)).Scan(&kind, &text)
		if err != nil || same != (string(stored) == value) || !same && kind != "string" {
			t.Errorf("%.50q is stored as the %s %.50q: %v", value, kind, stored, err)
		}
	}
}
